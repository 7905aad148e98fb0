# L41: a cursor of a query that a restore had undone got no word

**Found by** an independent tester of operations. An alarm was created after a backup and raised a key. After the restore it was created again, and its controller resumed with the old cursor.
It got only `progress`, so it held the key as raised for good. An alarm from before the backup gave `lost` lines.

**Cause.** Shards tell of a loss to the queries that they have. The restored log had never known this one, so the cursor was taken for an early one of the new query.

**Fix.** A 409 would end the subscription's other queries, and a controller already handles `lost`. So it is a line, in one of three ways.

| The new query | What tells |
|---|---|
| Began past the cursor | A cursor that lies in a lost end, by the slowest clock under the query, first gets a line from the start of that end to the query's start |
| Began while its watermark was still held in the lost end | From the sixth edition its windows there are marked, or `lost` lines, for every subscriber. Its readers get the same |
| Has yet to reach the cursor | A line that ends 1 ms after the cursor, so that it covers none of the new windows. It comes again at each resume until then |

**What did not work.** The first fix judged the cursor in the second case too. Another independent tester found that the query's own cursors then got false lines over its results, and that sessions and readers of results
got none, since their clock hides their root's delay. The second fix left a query with no rows at all untold, since its shard had no reason to step as the hold ended.

**Tests.** `LostEndTest.soIsOneWhoseQueryWasNewer...`, on each kind of clock, and `aQueryThatBeginsInTheHold...`.

**Cost.** A query on measured time that is created in the hold after a possible loss has marks on windows that are partial anyway. The first and third lines depend on the cursor, so a reading from 0 does not have them,
and a cursor that was made by hand can get them needlessly.

**On a watermark that follows the data,** a cursor is a stamp, which the new query could give out too. Marking every later query would undo the fix that spares new queries on history. So cursors
[name their life](../notices.md#lives), and one that the log never had gets a `lost` notice. A bare cursor gets it if the query began after a lost end and the stamp is not past that end, even if it is the query's own.
The tests are `LostEndTest.andOnceNewDataHasPassedItsCursor` and `soIsACursorOfHistory...`.
