# E10: `run` differed from a cluster or ran out of memory, and an export did not replay

It was on the first list of known bugs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `--json`, a day's alerts all had the time of its last record | Rows are accepted in coarse ticks where no result can tell. An alert's window can | The grain is 1 ms when such a window is shown | `RunCommandTest.eachAlertHasTheTimeOfItsOwnRecord` |
| A session that the file's start cut in two looked whole | `run` dropped `gap`, for the query and for its readers | It is shown, and passed on to readers as a cluster does | `aSessionThatTheFilesStartMayHaveCutIsMarkedAndSoIsItsReader` |
| A join with one quiet input filled a 200 MB heap | An input moved on only when it gave a window | Each input's place is noted, and told to its readers once every lane has passed that time | `aJoinGivesItsWindowsWhileOneInputIsQuiet` |
| `SHOW CREATE ALL` was refused on an empty cluster | Readers came after every `ALTER`, so `*` meant more columns | Each `ALTER` waits for every query whose text, with its subqueries, was written without that column | `InquiriesTest.anExportReplaysWhenReadersAreOlderThanAnAddedColumn` |

Sorting readers by schema version, as plain queries were, does not work: a union can need one stream's first added column and not another's.
Listing queries in the order in which they were made replays too, but it reordered the exports of the kept folders, and `KeptDataTest` failed.

## Cost

An alert with `--json` runs a tick for each distinct time, which can be ten times slower.
