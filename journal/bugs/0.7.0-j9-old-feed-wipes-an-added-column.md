# J9: a feed that did not know a table's new column wiped it

**Found by** a model testing the caveats of the 0.6.0 manual.

**How it showed.** An operator added a column of limits, filled it, and put an alarm on it. The feed sent an unchanged row of CSV again. The limit became NULL, and the alarm was blind for that meter, with no notice.

**Cause.** Each change replaced a whole row, and a column that its writer did not have was encoded like a NULL.

**Fix.** From level 10 a table keeps a column that a CSV header or a message's Avro or Protobuf schema leaves out, or that was added after the schema for which the rows were encoded. So does a replacement, for a column that all of its rows left out, since a nightly export is the likeliest old feed.
JSON, points and `INSERT` are as they were. They have no list of columns apart from their values, and many writers drop a NULL.

| How the rows say so | Verdict |
|---|---|
| A list beside each request in the tick | A batch packs many requests, and the tick would grow for every one |
| A new kind of column in a chunk | Nodes of 0.6.0 would refuse it, so every client would have to know the level |
| A certain base for a column with no values | Built. Nothing reads that base, so an older node sees NULLs, and the time of the tick decides what it means |

A staged table knows which columns no change has given. Its saved copy ends in a change with no rows that lists them, which an older node passes over. A replacement that began before level 10 keeps nothing.

**Cost.** A program that relied on leaving a column out to clear it must now send it empty.

**Tests.** `ChangingTablesTest.aColumnThatAHeaderOrAnOlderWriterLeavesOutKeepsItsValue` and `soDoesOneThatAllOfAReplacementLeavesOut`.

**What the first fix missed.** A model testing it found that `ingest` encodes the rest of a part again when it resumes in the middle of one, which made the NULLs real. `run` encodes all its rows again too. Both now pass on what was left out,
and `CommandsTest` and `RunCommandTest.aTableKeepsAColumnThatAFilesHeaderLeavesOut` have the cases.

Seed 7000009 then ended a node. The list in a saved copy was in the place of an `UPDATE`'s kept columns, and an empty table is read with the columns that its reader knows, which were fewer. The list is now where no reader looks at it
for a change with no rows, so a node of 0.6.0 is safe from it too. `TableTest.anEmptyTableThatHasGainedAColumnIsReadByANodeThatHasYetToHearOfIt` has the case.
