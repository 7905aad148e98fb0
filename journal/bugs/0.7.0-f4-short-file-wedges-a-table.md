# F4: replacing a large table by a short file wedged it on every node

**Found by** a model testing the leads of a design review of 0.6.0.

**How it showed.** A table of 2,250,000 rows, within its share of a heap of 256 MB, was replaced by one row. The commit was acknowledged. Each node then had "no room for a change of 0 MiB",
was not ready, and stayed so after a restart.

**Cause.** A deletion was stored as a whole row. So the commit doubled the table and its index, while admission had counted only the staged rows.

| Option | Verdict |
|---|---|
| Count the deletions, and refuse the commit | A full table could never be replaced, and a log that has such a commit would stay stuck |
| Make the staged table the new version, and work out differences when they are read | A replacement that changes one row in 100 would keep a whole copy for its history, and each reader of changes would repeat the comparison |
| Give a deletion only its key | It still takes 13 bytes of a narrow table's 28, and the index doubles |
| Mark the deleted rows in a set of bits that belongs to the version | Built |

**Fix.** A version of a table either appends rows or sweeps some away (`Versions`). A sweep costs a bit for each stored row, and is used wherever that is less than the deletions would take. So what admission counts is now all that a commit adds.
Readers of changes get the same deletions in the same order as before, and the saved file is the same but for its count of rows, which is only a hint. So this needs no new level. A file's deletions are swept again as it is read (`SavedChanges`).

An alarm whose key comes of a joined table kept every changed key while it followed a change, which was the same mistake. It now counts the table afresh once more than one row in 16 has changed.

A folder in which 0.6.0 was stuck opened whole, with the raise that had been waiting, and opened again after a restart.
On the same heap, 100 rows also replaced 250,000 rows of 31 columns, 600,000 with a text key, and 2,250,000 under an alarm that takes its key from the table.

**Cost.** A lookup tests one more bit, in a set that is empty unless the table's history has a sweep. That was not timed.

**Tests.** `TableTest.theRowsThatAReplacementDeletesTakeNoMoreRoomAlsoOnceSaved`, and `replacementsAmongOtherChangesGiveEveryInstantAndEveryChangeOfAModel`.
