# Y1, Y2 and Y7: after a stall, queries on measured time fall behind for good (open)

**Found by** models testing 0.6.0 at its limits and on fleets.

**How it showed.** With 2,000 rules on a third of four cores, one pause of 8 s took a node from 32 to 96 shards. It was 118 s behind, and losing, while `status` said ready (Y1). 48 healthy machines collapsed at 2 million records a second
(Y2, which is part of D3), and on 1,008 nodes the lead changed 74 times in 8 minutes (Y7).

**Cause.** In a hold the open windows pile up, and founding shards shed their queries into forks. Each fork reads the whole stream again, and `PlacementController.mayRejoin` is false on measured time. Y2 may have other causes, and Y7 is untraced.

**Tried.** Nothing yet. The [divisible step](../divisible-steps.md) is the base for it. A founding shard that leaves rows in the log during a hold need not shed, and one pass could serve all forks of a stream.

**Test.** `QueriesAtTheirLimitsTest.oneThatAStallHasSplitOffRejoins`, marked XY1, shows only that such a fork stays. Y2 and Y7 have no test of their own, since they have only been seen on real fleets.
