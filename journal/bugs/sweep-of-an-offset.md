# A session beside swept folds stopped every node

**What happened.** A query with `SESSION`, `LAG`, `INCREASE` or `TIME_WEIGHTED_AVG`, and a range in its `WHERE`, stopped each node that folded it once the sweep took it. That needs some hundreds of unlike rules on its stream.
A run of random rules on real nodes found it. No release has the sweep.

**The cause.** Such a query's source groups by the record's offset. That is an operator with no operands, which the index's tables answer from the block. The sweep gave it to the evaluator. The sweep's random queries had no such query.

**The fix.** A fold with that key is not swept. Each of its rows is a group, so it had little to gain. Subtotals evaluate keys in the same way, and now refuse it too, though no query is known to reach them with it.
The index's other special cases are joins, packed rows, ordered arguments and late rows, which the sweep already refuses or handles.

**The test.** `SweepLimitsTest.aSessionBesideSweptFoldsGetsWhatItWouldAlone`.
