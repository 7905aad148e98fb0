# W58: a `lost` line began in 1970

**Found by** the last promise check, once. A query over results that was created as the leader paused began with a `lost` line from 0. Its windows were right. It came with the fix of [W30](w30-holds-cut-short-by-delays.md).

It did not repeat in 154 tries on real nodes, nor in two staged scenes. Then the simulator's seed 990089 showed it.

**Cause.** By reading, `MeasuredStream.tellOfLoss` begins at the stream's watermark, which is still 0 in a shard that has only just begun to follow it.

**Fix.** The engine does not know where a query's windows begin, so delivery moves such a start to one window before the query's own.

**Test.** `SimulationTest.aLossBeginsNoEarlierThanItsQuery` runs that seed, which fails without the fix. It cost nothing.
