# An alarm per a table's name was blind in an incomplete window

**Found by** a model testing the fixes to alarms. It came with the fix of [V1](0.7.0-v1-verdicts-on-incomplete-windows.md), and was never released.

**How it showed.** `JOIN feeders USING (feeder) PER name RAISE WHEN SUM(kw) > MAX(rating)` did not raise for 5,000 kW against a rating of 900, in its first window or in a stall. 0.6.0 raised it, with a mark.

**Cause.** `GroupConstants` cannot prove that a name stands for one row. So `MAX(rating)` was presumed to rise without bound.

| Option | Verdict |
|---|---|
| Fix every extreme of a table's column | `MAX(rating) > 40` would no longer be certain, and `MAX(rating) < 100` would page for rows that have yet to come |
| Fix it if the key is a column of the same row | It misses `PER CAST(meter AS VARCHAR)`, and a key with several rows |
| Bound it by the whole table's extremes | One large feeder would blind the alarm for all the small ones |
| **Presume that it stays where it is compared with the readings** | Chosen. There it is a limit, and not what is measured |

**Fix.** `TableLimits` finds those extremes, and only the presumed ranges use it. So such a raise is marked, and certain verdicts are as they were.

**Under a query.** The first fix saw only the alarm's own window, so `kw > rating` over a query that took both aggregates was still held back. Being a table's extreme is now a way of leaning, `TABLE_MAX` or `TABLE_MIN`, which goes up through the layers.
A `HAVING SUM(kw) > MAX(rating)` under the alarm still holds it back in its first window.

**Tests.** `IncompleteWindowTest.aTablesLimitOnTheReadingsIsPresumedToStayUnderAnyKey` and `NewAlarmsTest.aTablesLimitIsPresumedToStayInAQueryUnderTheAlarm`.
