# A35: `DROP` and `CREATE` in a hold left out windows, untold

**Found by** a model testing changes of definitions under faults. Release 0.4.0 has it too.

**How it showed.** One node was paused, and 12 s into the hold a request dropped a query and created it again. Fourteen windows of punctual rows were in neither query, with no mark or notice. With no hold, only those of the watermark's delay are.

**Cause.** A dropped query gives the windows that the watermark has passed, and a hold stops the watermark. The next query counts only the records from its start on, even with a backfill.

**Fix.** The name's next query begins with a `lost` notice for the windows that would have closed but for the hold, unless it has their rows, as a reader of an older query does.
To give those windows, the `DROP` would have to wait out the hold, or the query would have to [run on after it](a32-dropped-reader-gives-up-its-last-windows.md). `CREATE OR REPLACE` loses none.

**Cost.** On a watermark that follows the data, the notice covers all the windows that were open. The promise checker now accepts this notice, for exactly its windows.

**Test.** `ReusedNamesTest.soAreThoseThatWaitedInAHoldAtTheDrop`.
