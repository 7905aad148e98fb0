# H21: one costly query stayed in its shard, and caused refusals

**Found by** a model testing the rules for forks.

**How it showed.** A node of one core had a sum of 50 `POWER`s, and took 400,000 rows a second. The query was not split off, and two thirds of the requests got 429. One that cost eight times as much was split off, and refusals ended.

**Cause.** `WorkAllowance` earns 4,000 units for each row at any rate, so that many cheap queries are let be. One fold could use all of that. With no debt, nobody was blamed.

**Fix.** `Strain` notices when a worker has spent half a second of CPU on under a second of the log. About 4 ms of its work is then traced. If folds of 40 units a row or more did most of it, they are split off.
That is the bound by which a fold was already called costly.

**Tests.** `FoldLimitsTest.oneFoldThatNeedsMoreThanACoreIsBlamed` and `cheapOnesThatNeedAsMuchTogetherAreNot`.

**Cost.** A worker reads its CPU time once more for each batch of over a million units, and a busy one traces about 1% of its work. Costly queries that keep a worker over half busy now go to forks, though the node may not yet be refusing.
