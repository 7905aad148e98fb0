# The tests that 0.6.0 changed: results and state

This is an independent reading by a model, which wrote none of the fixes of B7's retention, B9, B11, B21, A32, A42, A45, H41, H42, H54 and H72.

| Test | Change | Verdict |
|---|---|---|
| `RulesAsCodeTest.anAlarmDoesNotForgetItsKeysForAShorterRetention` | It shortens the retention where it lengthened it | As strict. `LongerRetentionTest` asserts that a longer one keeps the keys |
| `SelectAcrossLivesTest`, `LostInputTest`, `SourceLossesTest`, `HeldStateTest`, `TablesTest`, `BoundedStepsTest` | Each lost a `@KnownBug` | As strict, and `LostInputTest` is stricter. But `TablesTest` passed while real nodes still ran out of heap ([H42](../bugs/h42-two-copies-of-a-table.md)) |
| `DroppedReadersTest` | The marked test is gone. A stall of 20 s must give a notice and one error line, and one of 5 s the window | Looser than the marked test, which never passed, and stricter than the other. [The proof](../bugs/a32-dropped-reader-gives-up-its-last-windows.md) holds, but does not show that 16 s is the best limit |
| `HoldLog` | The bound is checked where a hold is owed, and not in the steps within that | As strict but for one hole. A cut was not checked, and yet could raise what was owed, which excused the steps up to it. A cut can now only lower that |
| `of_a_new_reader` in the outside judge | A first notice may add the earlier steps past one point, where it added whole seconds | A little looser, and rightly. With steps of 200 ms it accepts up to five times as many answers, each exact in count and span. It no longer accepts a whole second with a step that falls short. Neither version demands the earlier rows, which is left to `EarlierRowsTest` |
| P29 in `PROMISES.md` | A reader may end in an error from 15 s behind, and not 2 | Stricter in words. The judge excuses any reader, as it did before |
| `BoundedStepsTest`, `ForkTest`, `LeaseTest` | A fork's long wait became work of the same length | As strict for endless work. Their power cuts and lost disks no longer meet a starved fork |

## What was tried

| On | Trial | Outcome |
|---|---|---|
| Three real nodes | Twelve kinds of query and alarm, with readers, subqueries, a backfill and late notices, went from 25 s of retention to 30 days while a node was down. One replacement was withdrawn. Two disks were replaced, and the cluster was restored from a backup | Nothing was missing |
| The simulator | The same for a query that was sliced, through the loss of each disk | Held |
| Three real nodes | 24 streams each got their first queries, some with a backfill, during or just after a pause of one node or of all, with full restarts. A second run began on 0.5.0 and rolled | All nodes gave the same 5,535 and 5,990 windows, live and after replays. Each unmarked count was right |
| The simulator | Equal queries on a followed and an unfollowed stream, in 13 cases of stall, hold and loss | The same marks. `UnfollowedStreamsTest` keeps four |
| The simulator | Five large queries, each against a silent source, a crawling one, a leader's death and a backlog | 19 of 20 held. The last is [H94](../bugs/h94-a-burst-stops-an-increase.md) |
| One real node | A rejected row under a query that was then replaced and expired, with a restart | Its reader and its alarm kept the notice and the mark |
| One real node | Marks under subqueries, filters and `LIMIT` | [Two holes](../bugs/b11-select-hides-marks.md), now fixed |
| The simulator | A table's load beside large alarms | [It stopped them](../bugs/table-load-stops-queries.md), which is fixed |
| Three real nodes | A table at its limit, with a node paused and another replaced | [Nodes exited](../bugs/h42-two-copies-of-a-table.md), which is open |

Not tried: a longer retention on a full disk or in a very long `apply`, and anything new on B21, A45, H54 and H72.
