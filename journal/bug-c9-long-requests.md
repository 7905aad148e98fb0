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

**Still open.** A list that mixes `DROP QUERY` with other statements goes in one tick, and holds up results for 2.8 s with 100,000 (`BulkWorkTest.soDoesOneThatEndsInAnotherStatement`). Results are late, and right.
In instalments, a name that the list drops and creates again would have no query in between, and would miss records.
