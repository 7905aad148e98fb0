# C20: a simulator seed did not always replay

**Found by** an independent check of new seeds. Seed 930306 failed in a batch and passed alone. Its trace differed with the size of the young generation, so any seed could have failed CI by chance.

**Cause.** Queries with equal shapes share their projections and grids through `Interner`, which held them weakly. Whether a new query found a dropped one's value depended on the collector. Which part of that
value's state changes the run was not traced. No result was wrong.

**Fix.** The interner counts users, and a shard releases a query's values when it frees the query.

**Test.** `InternerTest` checks the counting. It cannot be run against the old class, which had no release. The evidence for the cause is a seed's trace under `-Xmn3m` and `-Xmn2g`, which differed before and is equal now.
