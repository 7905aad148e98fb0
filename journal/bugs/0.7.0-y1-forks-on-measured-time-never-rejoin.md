# Y1: after a stall, queries on measured time fall behind for good

**Found by** a model testing 0.6.0 at its limits.

**How it showed.** With 2,000 rules on a third of four cores, one pause of 8 s took a node from 32 to 96 shards. It was 118 s behind, and losing, while `status` said ready.

**Cause.** The step at a hold's end was held to the limits of one second, and a backlog's growth shed even the smallest folds, into four forks at a time. Entry nodes went on folding live batches for those forks,
which left almost nothing for their reruns. No query on measured time, and none in a late fork, ever rejoined.

**Fix.** A step's limits grow with the seconds that it catches up on, and small folds are shed for growth only when memory is short. Plain windows on measured time rejoin, as do the small queries of late forks.
Forks that are far behind get no live pass, and cheap ones that keep up share one. [The design](../surges-and-rejoining.md) has the figures, and what is left.

**Tests.** `SurgesTest`, `RejoiningTest`, `SharedPassTest` and `QueriesAtTheirLimitsTest.oneThatAStallHasSplitOffRejoins`.

**Not covered.** The collapse of 48 machines at 2 million records a second (Y2) and the changes of leader on 1,008 nodes (Y7) were first filed with this. This fix was not tried on either.
