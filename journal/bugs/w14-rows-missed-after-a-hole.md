# W14: a query that began just after a hole in history gave a short window, unmarked

**How it showed.** An independent tester sent history with a hole of two days. After 60 rows past the hole, one query was created and another replaced. Both gave 60 for an hour
of 120 rows, with no mark. Readings that were 3 to 40 minutes apart did the same with no hole.

**Cause.** A query's `completeFrom` covered the believed stamps. Rows that were not yet believed waited only in the windows of older queries.

**Fix.** From the fourth edition the view keeps the stretches of such stamps, and for each query those that it missed (`MissedRows`). Its shard treats those windows as after a loss: they have `gap` or are
`lost` lines, alarms hold back, and readers inherit that. A replacement takes over only after them, or once the data has gone well on without them.

| Option | Why not |
|---|---|
| Raise `completeFrom` past them | One stamp a year ahead would make a year of windows partial, and blind a new alarm |
| Mark those windows for the whole stream | One user's `CREATE` would hold another's alarm back |
| Refuse the statement | A paused stream whose last stamp is wrong would take no query |

**Test.** `MissedRowsTest`.

**The first fix put the mark on as a line was sent.** A second tester showed that a window whose rows were all missed has no line. So subqueries, sessions and `INCREASE` got no mark,
a replacement left windows out, and a short window began an alarm's hold. The shard now gets the stretches with the query.

**A replacement took over after 1 ms of movement.** One row from before the hole, such as a second meter's, was enough, and the windows after the hole were then left out. Now the data must have gone on for an hour, and
still be nearer to where it was. Unless the rows share one stamp, the replacement must also have waited 10 minutes, since history is sent at days a second.

**Some rows were not known as missed.** A request's summary left out a few far rows that 20 current ones followed, all but its 16 largest runs, and rows that were past `max_ahead` when
parsed but on time when accepted. It now has them as runs of 0 rows, which move no watermark. Older logs have no such runs, so they replay as before.

**Limits of the fix.** A hole and a wrong clock look alike until the data arrives there. If it does after a replacement has given up, those windows have `gap` or are `lost` lines. Waiting for ever was rejected: one
wrong stamp would keep the old definition in force for the rest of a replay. Rows that were taken before the fourth edition are not known here.

**Cost.** A tick that has new such stamps is a few bytes longer. Beside a wrong clock, a replacement waits for up to an hour of data and 10 minutes, or until the data has passed stamps that are nearer.
A stream keeps 16 stretches, so with more scattered wrong stamps than that, a new query also marks some whole windows between them.
