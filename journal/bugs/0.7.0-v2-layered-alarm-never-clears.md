# V2: an alarm on a query's count, or on a filtered aggregate, never clears (open, XV2)

**Found by** models using the product for a week's work, and testing marks.

**How it shows.** `n >= 3 CLEAR WHEN n = 0` over a grouped query raises once, and misses every later burst. So does `MIN(v) FILTER (WHERE v < 207) < 207`. An alarm with no `PER` over a query or `INCREASE` never raises for a stream that was already dead.

**Cause, as read.** A query gives no row for a key with no records, and a filtered aggregate is NULL in a healthy window. Neither clears. `AlarmFit.isKeptFromClearing` looks only at `WHERE` and `HAVING`.

**Design.** Work out each aggregate's range, also through a query's columns, and refuse an alarm whose clear cannot be true in it. Nothing has been tried.

**Tests.** Two marked cases of `AlarmFormsTest`. The dead stream has none.
