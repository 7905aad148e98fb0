# V2: an alarm on a query's count, or on a filtered aggregate, never cleared

**Found by** models using the product for a week's work, and testing marks.

**How it showed.** `n >= 3 CLEAR WHEN n = 0` over a grouped query raised once, and missed every later burst. So did `MIN(v) FILTER (WHERE v < 207) < 207`. An alarm with no `PER` over a query or `INCREASE` never raised for a stream that was already dead.

**Cause.** A query gives no row for a key with no records, and an alarm with no aggregates judged only rows. A filtered aggregate is NULL in a healthy window, and the check for "could never clear" knew only `WHERE` and `HAVING`.
A derived stream's watermark counts as following the data, whatever the streams under it do.

**Fix.** The planner follows each column through the layers, as [the design](../layered-alarms.md) tells. A key with no row is judged as an empty window, an alarm that no value could clear is refused, and one with no key watches from
its start if the streams at the bottom follow the clock.

**Tests.** `LayeredAlarmsTest`, `AlarmFormsTest` and `MeaningSqlTest`.
