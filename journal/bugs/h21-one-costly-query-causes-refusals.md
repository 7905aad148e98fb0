# H21: one costly query can stay in its shard, and cause refusals (open)

**Found by** a model testing the rules for forks.

**How it showed.** A node of one core had a sum of 50 `POWER`s, and took 400,000 rows a second. The query was not split off, and two thirds of the requests got 429. One that cost eight times as much was split off, and refusals ended.

**Cause.** `WorkAllowance` earns 4,000 units for each row at any rate, so that many cheap queries are let be. One fold may use all of that. With no debt, nobody is blamed.

**Why it is open.** No fix has been tried. Work would have to be traced now and then even with no debt, or whenever ingest is refused.

**Test.** `FoldLimitsTest.oneFoldThatNeedsMoreThanACoreIsBlamed`.
