# Y4: one request got 200, and stopped a query for good

**Found by** two models, one testing the leads of a design review and one testing 0.6.0 at its limits.

**How it showed.** On a watermark that follows the clock, a request with 20 s of 25,000 meters stopped an `INCREASE`. A gateway's backlog of 13 s, sent as one request, stopped a `LAG`. The same rows in smaller requests stopped nothing.

**Cause.** One batch had to become one partial. The trial that refused such a request ran only where the watermark follows the data.

**Options.** To try those requests too would have spread Y5 and Y6. The others are in [the design](../divisible-steps.md).

**Fix.** A fork that has no room for a batch's partial, or for an epoch's panes, reads the epoch from the log in parts.

**Tests.** `DivisibleStepTest.aBacklogThatLandsInAHoldWaitsInTheLog`, and `PartsTest`, which compares parts with whole steps.
