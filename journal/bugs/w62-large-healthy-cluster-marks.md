# W62: a large, healthy cluster marks windows

**How it showed.** `simulator/run 20 --healthy` draws 40 nodes and no fault. About 2 s after the cluster was ready, the leader had no report from two members for 486 ms. `SilenceWatch.hasStalled` took that
for a stall, and windows were marked for 3.3 s. No result was wrong.

A nearly idle simulated storm on 100 nodes is marked too. Groups of about 16 nodes go unheard for up to 390 ms, 1 to 2 s after the cluster is ready:

    simulator/storm --nodes 100 --rate 10 --producers 40 --subscribers 1 --seconds 1 --settle 0 --cpu-slowdown 1

**Cause.** A stall was judged by reports, and by frames that came straight from the node. A relay's child sends the leader none, so late reports alone marked every stream, though the nodes were idle.
Why those reports were late was not traced. Changes of relay are a guess.

**Fix.** Missing reports are a stall that early only if [rows may be waiting for the node](../quick-failover.md#who-may-hold-a-window). `SimulationTest` runs the seed, and `SilentNodeTest` has the rule.
