# Y4: one request got 200, and stopped a query for good

**Found by** two models, one testing the leads of a design review and one testing 0.6.0 at its limits.

**How it showed.** On a watermark that follows the clock, a request with 20 s of 25,000 meters stopped an `INCREASE`. A gateway's backlog of 13 s, sent as one request, stopped a `LAG`. The same rows in smaller requests stopped nothing.

**Cause.** One batch had to become one partial. The trial that refused such a request ran only where the watermark follows the data.

**Options.** To try those requests too would have spread Y5 and Y6. The others are in [the design](../divisible-steps.md).

**Fix.** A fork that has no room for a batch's partial, or for an epoch's panes, reads the epoch from the log in parts.

**Tests.** `DivisibleStepTest.aBacklogThatLandsInAHoldWaitsInTheLog`, and `PartsTest`, which compares parts with whole steps.

**An alarm on records (XY4).** A model testing the fix stopped one with a request of 2.4 million rows, on a heap of 512 MiB. Such an alarm is in the lane of alerts, and kept a tick's rows until it had sorted and
judged them all. Its fork now reads parts too, and `WindowShard.judgeBefore` hands it the rows before the first unread place. That place is a stamp and an offset, so rows that share one stamp are divided as well, and an alarm on
arrival is the case in which all do. A fork that has alarms of both orders reads by stamp, and the others keep their rows until they are split off. The short way for quiet alarms is off in such a tick, since it could drop a row
whose key an earlier and unread one would raise. On a real node with a heap of 512 MiB, one request of 4 million rows stops an alarm under 0.6.0, and now gives its 120 changes in about 5 s. An alert is still taken whole, and so is an alarm that shares its fold. Its test is `QueriesAtTheirLimitsTest.oneRequestOfHistoryStopsNoAlarmOnRecords`.
