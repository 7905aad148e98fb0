# W62: a large, healthy cluster marks windows

**How it showed.** `simulator/run 20 --healthy` draws 40 nodes and no fault. About 2 s after the cluster was ready, the leader had no report from two members for 486 ms. `SilenceWatch.hasStalled` took that
for a stall, and windows were marked for 3.3 s. No result was wrong.

A nearly idle simulated storm on 100 nodes is marked too. Groups of about 16 nodes go unheard for up to 390 ms, 1 to 2 s after the cluster is ready:

    simulator/storm --nodes 100 --rate 10 --producers 40 --subscribers 1 --seconds 1 --settle 0 --cpu-slowdown 1

**Still open.** Why the reports are missing was not traced. Changes of relay are a guess. It was not tried on real processes. `SimulationTest` runs the seed.
