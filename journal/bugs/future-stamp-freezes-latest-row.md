# One future stamp froze a key of DISTINCT ON

**How it showed.** A meter sent one reading stamped nine years ahead. Ingest called it late, but look-ups gave that row from then on, with no notice.

**Fix,** from the seventh edition. Where the query orders by the watermark's column, a stamp past `max_ahead` is wrong by the stream's own declaration. Its record takes the row, and the key keeps the time that it had.
So the next good reading wins, a stale one does not, and a meter whose clock stays wrong shows what it sent last. A key that was frozen before the upgrade gives way to its next record with a time.
Stored plans do not have the watermark, so the shard is told it when the query is added.

Any other time that lies ahead looks the same as a forecast, an expiry date, or the end of a real hole in a replay. There the row stays, as SQL says. If it keeps out a later record with a believable time, look-ups of that key give a notice.

| Option | Why not |
|---|---|
| Leave out records past `max_ahead` | A meter whose clock jumps for good would freeze at its last good row |
| Rank such a record by its arrival | A good reading that was measured just before it, and sent just after, would lose |
| Let any future time give way, with or without a watermark | `ORDER BY expires_at DESC` would give a wrong row in silence |
| A notice for every row that is stamped ahead | Every look-up of forecasts would have one |

**Integers.** Nothing says which are possible, so the row stays, and look-ups give the notice once the key goes on below it: two records in a row that rise, or one under a hundredth of it.
A notice for any record that is kept out would come with each swapped pair. Size alone would miss epoch seconds that are nine years ahead. A backlog that follows a live reading gives the notice until the next live one.

**Tests.** `FutureStampsTest`, and `PostgresAnswersTest.aFutureStampGivesWayOrIsTold`.
