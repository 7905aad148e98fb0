# Y6: a backfill over loaded history was stopped, and `kafka in` exited on a backlog

**Found by** two models, one testing 0.6.0 at its limits and one testing the leads of a design review.

**How it showed.** 9.8 million rows were loaded in 2 s, and a backfilled ranking stopped after 190 of its 4,798 windows. `kafka in` got 413 for a request of 120,000 rows, and exited at every start.

**Cause.** Only refusals kept an epoch within a step. A query that did not exist yet caused none, and the connector took the 413 as final.

**Options.** The connectors could have halved their requests, but nothing at the door can help a backfill. The others are in [the design](../divisible-steps.md).

**Fix.** The fork reads such epochs in parts, and the 413 is gone from level 10.

**Tests.** `DivisibleStepTest.aBackfillOverHistoryThatWasLoadedAtOnce` and `oneRequestOfHistory`.
