# L41: a cursor of a query that a restore had undone got no word

**Found by** an independent tester of operations. An alarm was created after a backup and raised a key. After the restore it was created again, and its controller resumed with the old cursor.
It got only `progress`, so it held the key as raised for good. An alarm from before the backup gave `lost` lines.

**Cause.** Shards tell of a loss to the queries that they have. The restored log had never known this one, so the cursor was taken for an early one of the new query.

**Fix.** A cursor that lies in a lost end, for a query that began after it, first gets a `lost` line from the start of that end to the query's start. If the query began while its watermark was behind the cursor,
the line ends 1 ms after the cursor, so that it covers none of the new windows. A 409 was the other choice, but it would end the subscription's other queries, and a controller already handles `lost`.

**Test.** `LostEndTest.soIsOneWhoseQueryWasNewer...`, on each kind of clock.

**Limits.** The line depends on the cursor, so a reading from 0 does not have it, and a cursor that was made by hand can get it needlessly. On a watermark that follows the data, a cursor is a stamp.
It is told only if that stamp lies in the lost end, and until the new watermark reaches it. Otherwise it is just what the new query would give out, or what a user would choose before loading history.
Nor is a cursor told that is at or past the new query's start, and 1 ms before a window's end.
