# C9: one request held up other streams for seconds

It was on the first list of known bugs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 190,000 `DROP QUERY`: no ack or result for 4 to 16 s | One tick | A `DropList` is checked whole, ownership too, and applied 500 at a time. No query expires meanwhile, so the rest cannot be refused | `BulkWorkTest` |
| 5,000 `DROP STREAM` beside 40,000 queries: 15 to 30 s | Each walked every query | A draft groups the queries by stream once | `BulkWorkTest.manyStreams...` runs it, but does not time it. On real nodes the other stream was 0.5 s late at worst |
| Dropping 100,000 thresholds on one sum: 14 s | Each end walked the fold's members | The fold counts its members by their ends | `FoldLimitsTest.theQueriesOfOneFold...` |
| 4,000 of a replay's 40,000 windows could be read in 45 s | Each window's rows were found by reading all that closed with it | A search, in a run that is kept until the next save | `BulkWorkTest.theWindowsOfOneReplay...` |

**A first try** drafted the whole list to check it, which still held the loop for a second. Now only the statements that could be refused are drafted.

**A way not taken.** Dropping ahead and then applying the request itself, as a cascade does, would answer each `IF EXISTS` with "does not exist".

**Cost.** The queries of one long list get different `ends_at`. `CREATE` and orders to alarms wait while it is under way.

## Lists that mix drops with other statements

Such a list went in one tick, and held up results for 2.8 s with 100,000. Cut up in its own order, a name that it drops and creates again would have had no query in between.

From the fifth edition `MixedList` reorders it. Whatever a later tick could refuse goes in the tick of the check, and each plain name's statements go together. The reply keeps the request's order.
If the reordered list would be refused, the request goes whole as before, so its refusal is the same. The tests are in `BulkWorkTest` and `SequencerStateTest`.

**The first fix gave false alerts.** An independent tester dropped 3,000 queries, changed their table from kW to W, and created them again. The rows went in the first tick, and the old queries lived on beside them for a second.
No order is right for that, so only a list of queries and streams that are created or dropped is now cut up (`BulkWorkTest.oneThatChangesWhat...`).

On one real node with four cores and 100,000 queries, another stream's worst ack fell from 1.7 to 0.15 s when all were dropped and one created. With all created again it fell from 4.1 to 1.0 s. Each is one run.

**Cost.** Such a request takes twice as long. Every other definition but rows waits meanwhile, drops too. A query that is replaced under another name overlaps with its successor.

**Still open.** A list that drops a stream and its queries and creates them all again goes in one tick (`BulkWorkTest.aListThatMakesAStream...`). The old stream must outlast its last query, and
the new one must precede its first, so instalments would need two live streams of one name. Nor is a list of `CREATE OR REPLACE` cut up, or one that writes rows or alters a stream. Results are late, and right.

Since then, lists of replacements are cut up, and so are lists that write rows or alter a stream, apart from the standing queries that read those. [The check and the handovers](../long-requests.md#the-check-in-instalments-too) go in instalments as well.
