# E23: `run` read tables as of the wrong time

An independent tester of the clients found the first three, and one of the core the third and fourth. Each gave a wrong answer with exit 0. The tests are in `RunTimesTest`.

| How it showed | Cause | Fix |
|---|---|---|
| A table's file had the base topology, undated, and then its switchings. The hours before the first switching gave no rows | A row with no time took its neighbour's, which is the rule for records | Such a row of a table holds from the start |
| March's readings with a topology that ran on to June: every meter was raised as silent, and the last day was not `partial` | The clock stopped at the last row of any file | It stops at the last record, and later changes are left out |
| A table that was joined after results was read at the window's end, where a cluster reads it as the window closes | A derived stream's clock was the window's end | Its rows carry the time of closing, as on a cluster |
| A record with the same `accepted_at` as a change joined the new row, and on a cluster the old | A cluster's change holds from the next millisecond | So does one here, if the records have `accepted_at` |
| By reading: in a long run of records with no time, those past a 4 MiB part's end arrived with a later record, or at the start | Parts are sorted side by side, and knew nothing of the one above | A part that begins with no time is sorted again once that is known |
| An independent tester replayed a cluster's log that had a large request out of stamp order, and half its rows were late | An instant was cut into pieces of 1 MiB, and the watermark moved after each | It moves after the instant's last piece (`theRowsOfOneLargeRequestMayBeInAnyOrder`) |

The first fix of the tie asked whether any stream had `accepted_at`. An independent tester changed a result by adding an unrelated log, so only those that join the table count now. A change still had one time for all of them, so
a file with no `accepted_at` followed the log's rule if both joined that table. Each kind now has its own `RunTables` (`twoStreamsThatJoinOneTableEachKeepTheirOwnRuleForATie`).

**Cost.** Records with `accepted_at` beside a dated table go one instant at a time, which can be ten times slower. A table that both kinds join is held twice. A part that begins with no time is sorted twice. Each stream keeps one entry for each instant at which a table changed.
