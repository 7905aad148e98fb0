# W13: a fault in a join's key was not counted

**How it showed.** `JOIN t ON t.id = 10 / (kw - 1)` matched nothing where `kw` was 1, and `status` showed no fault. It was on the first list of known bugs.

**Cause.** A lookup is made once for all the queries that share it, and nothing read its evaluator's faults.

**Fix.** `StreamGraph` gives them to each fold that reads the lookup, for the rows of that fold's scope, so a window on measured time does not count a late row's. A join comes before the `WHERE`,
so a row counts even if that leaves it out. The counts are part of a shard's state, so this begins with `Edition.FOURTH`.

**Test.** `JoinFaultsTest`.

**Cost.** None for a block with no such fault.
