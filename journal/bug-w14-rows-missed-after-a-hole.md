# W14: a query that began just after a hole in history gave a short window, unmarked

**How it showed.** An independent tester sent history with a hole of two days. After 60 rows past the hole, one query was created and another replaced. Both gave 60 for an hour
of 120 rows, with no mark. Readings that were 3 to 40 minutes apart did the same with no hole.

**Cause.** A query's `completeFrom` covered the believed stamps. Rows that were not yet believed waited only in the windows of older queries.

**Fix.** From the fourth edition the view keeps the stretches of such stamps, and for each query those that it missed (`MissedRows`). Its lines for those windows have `gap`, which
readers inherit. A replacement takes over only after them, or once the data has gone on and is still nearer to where it was.

| Option | Why not |
|---|---|
| Raise `completeFrom` past them | One stamp a year ahead would make a year of windows partial, and blind a new alarm |
| Mark those windows for the whole stream | One user's `CREATE` would hold another's alarm back |
| Refuse the statement | A paused stream whose last stamp is wrong would take no query |

**Test.** `MissedRowsTest`.

**Limits of the fix.** The mark is put on as a line is sent, so an alarm judges such a window, and only a change at that window is marked. The few far rows that an entry node leaves out
of a request's summary, since 20 current ones follow them, are not known here.

**Cost.** A tick that has new such stamps is a few bytes longer.
