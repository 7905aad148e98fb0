# A feed takes results from any replica

**Problem.** Delay is the product's main figure, so live results must be pushed. Messages can be lost, repeated or reordered, a
replica can die or pause, and empty windows are silent, so a subscriber's node cannot see a missing result by looking at results.

**Choice.** A replica pushes spans: all wanted results between two times. The node's feed for a shard takes any span that
continues from its position. All replicas compute the same results, so it does not matter who sent it, and failing over is just
following more replicas. A feed follows one while that is timely, and all of them when it is silent for 200 ms or 150 ms behind.
Remote replicas send only the queries that were asked for. Each set of queries has a version, so that a late span for an older set
cannot pass for "this query had no rows".

Whatever the feed cannot give, a subscription reads as stored pages: an old cursor, a slow socket, or a replica that cannot
continue from memory. That is one path for all three, and replicas fill their own gaps with it too.

Three other designs were set aside by reasoning, and were not built or measured:

| Option | Why not |
|---|---|
| Long polls | A result that comes just after a reply waits for a round trip |
| Send whole shards, with no filter | Every node with a subscriber would get all 140,000 rows a second |
| Switch to one other replica on a timeout | If that one is slow too, the subscriber pays a second timeout |

**Measured,** in simulated time with synthetic results, four nodes and the subscriber on the node that is no replica:

| Case | Result |
|---|---|
| Healthy, from a window's close to its delivery | At most 3 ms |
| One replica killed or paused: 60 seeds of each, for alerts and for long panes | Worst window 248 ms late; longest wait for progress 300 ms |
| 50 idle subscriptions over three shards | 10 to 11 messages a second in all, and none once they end |

**What failed.** The first fault runs lost windows in all 12 seeds. A stored page takes a query's cursor as far as the replica has
come, which can be well past a `DROP`. The name's next life then began from that cursor. It now begins from the client's own
cursor or its start. After the fix, 1,500 seeds passed, with loss, repeats, reordering, pauses, partitions, power cuts, wiped, old
and corrupt disks, moving shards and recreated queries.

An open subscription follows a name into lives that are created later. Ending the name at its `DROP` looks simpler, but progress
would then pass the new life's windows, and a client that resumed from that progress would skip them.
