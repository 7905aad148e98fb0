# W14: a query that began just after a hole in history gave a short window, unmarked

**How it showed.** An independent tester sent history with a hole of two days. After 60 rows past the hole, one query was created and another replaced. Both gave 60 for an hour
of 120 rows, with no mark. Readings that were 3 to 40 minutes apart did the same with no hole.

**Cause.** A query's `completeFrom` covered the believed stamps. Rows that were not yet believed waited only in the windows of older queries.

**Fix.** From the fourth edition the view keeps the stretches of such stamps, and for each query those that it missed (`MissedRows`). Its shard treats those windows as after a loss: they have `gap` or are
`lost` lines, alarms hold back, and readers inherit that. A replacement takes over only after them, or once the data has gone on and is still nearer to where it was.

| Option | Why not |
|---|---|
| Raise `completeFrom` past them | One stamp a year ahead would make a year of windows partial, and blind a new alarm |
| Mark those windows for the whole stream | One user's `CREATE` would hold another's alarm back |
| Refuse the statement | A paused stream whose last stamp is wrong would take no query |

**Test.** `MissedRowsTest`.

**The first fix put the mark on as a line was sent.** A second tester showed that a window whose rows were all missed has no line. So subqueries, sessions and `INCREASE` got no mark,
a replacement left windows out, and a short window began an alarm's hold. The shard now gets the stretches with the query.

**Limits of the fix.** The few far rows that an entry node leaves out of a request's summary, since 20 current ones follow them, are not known here.

**Cost.** A tick that has new such stamps is a few bytes longer.
