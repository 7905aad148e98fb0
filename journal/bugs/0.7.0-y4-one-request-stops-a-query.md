# Y4: one request got 200, and stopped a query for good

**Found by** two models, one testing the leads of a design review and one testing 0.6.0 at its limits.

**How it showed.** On a watermark that follows the clock, a request with 20 s of 25,000 meters stopped an `INCREASE`. A gateway's backlog of 13 s, sent as one request, stopped a `LAG`. The same rows in smaller requests stopped nothing.

**Cause.** One batch had to become one partial. The trial that refused such a request ran only where the watermark follows the data.

**Options.** To try those requests too would have spread Y5 and Y6. The others are in [the design](../divisible-steps.md).

**Fix.** A fork that has no room for a batch's partial, or for an epoch's panes, reads the epoch from the log in parts.

**Tests.** `DivisibleStepTest.aBacklogThatLandsInAHoldWaitsInTheLog`, and `PartsTest`, which compares parts with whole steps.

**Still open, as XY4.** A model testing the fix stopped an alarm on records with one request of 2.4 million rows, on a heap of 512 MiB. Such an alarm is in the lane of alerts, and keeps a tick's rows until it has sorted and
judged them all. Parts would need `AlertState` to judge a span and go on within one tick, with the same changes as the whole. That was not tried. Its test is `QueriesAtTheirLimitsTest.oneRequestOfHistoryStopsNoAlarmOnRecords`.
