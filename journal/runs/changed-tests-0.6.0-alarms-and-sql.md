# Tests of alarms and SQL that 0.6.0 changed

This is an independent reading by a model that wrote none of these changes.

| Test | Change | Verdict |
|---|---|---|
| `WindowAlarmTest.anEmptyWindowHasCountsOfZero...` | `COALESCE(SUM(v), 0) > 0` now clears, and there are two more cases | As strict. The old row asserted B4 |
| `WindowAlarmTest.anAlarmThatGotNoReading...` | One more `lost` line, for the partial window | As strict. The list is still exact |
| `PatternLimitsTest.aStallMarks...` | The same two notes, now weak | As strict |
| `OwnStartMarksTest` | M4's test lost its mark. A26's wanted no notice, and now wants one | Stricter for M4. For A26 it is a new demand, and holds: the query sees the same input as when the step did begin a match |
| `MetersTest` | Four more cases | Stricter |
| `SerialAlarm`, `promises/alarms.py`, `promises/outside/judge.py` | They judge partial windows | As strict. They still compare every change |
| `MeasuredSubscriptionTest`, the partial window | It expects the raise one window sooner | As strict. That window has two rows, so `COUNT(*) > 1` is sure, and the list is still exact |
| `LostEndTest`, a query that begins in a hold | An alarm over a new query gives one window, not none | A little stricter. The count is exact, and that window's end is one more cursor to resume from |
| `promises/layers.py` | The serial alarm no longer skips its input's partial window | As strict. `kw > 2` on a sum is sure there, every change is compared, and no `lost` line is newly allowed |
| `promises/outside/judge.py` | It allows a `lost` line for a partial window in which a remainder meets the condition | It allowed the line and did not demand it, so the old silence would have passed. It now demands it, and a plant shows that. The demand is the reader's own, and has had [a second reading](changed-tests-0.6.0-routing-and-engine.md#a-second-reading) |
| `Stacked` | It allows any `lost` line of an alarm that ends among its partial windows | **Looser**: a needless line there would pass, and so would a missing one. Its reference has no values for those windows, so it cannot do better. `NewAlarmsTest` asserts both ways |
| `SerialCounter`, `promises/counters.py` | They follow the new rule for resets | As strict. See below |
| `LayersSqlTest` | Three cases join equal slides, and one more asserts the refusal | As strict |
| `HeldUpReadersTest.resultsThatArePurged...` | Its right side is a union, so that the join is accepted | As strict. It still waits for the replay, and no assertion changed |
| `StalledInputsTest.aShortEvent...[3]` | `CLEAR WHEN FALSE` | As strict. That alarm could not clear before either |
| The simulator's `Layerer` | Each side of a join of two slides is first added up to one | Narrower. No seed now joins a sliding window to a whole one, which is still accepted, or runs an old join of two sizes. `GeneratedAlarmsTest` covers alarms on such joins, with no faults |
| `OutdatedQueriesTest` | It opens folders that earlier releases wrote, and asserts names | Stricter in the names for each kept release, and H78 lost its mark. Looser in two ways: reasons for a corrected rule are no longer told apart, and the level-7 case lists names that must and must not appear, where it had an exact list of those that round |
| `Survey`, in `KeptDataTest` | It leaves outdated queries out of `problems` | As strict, since `OutdatedQueriesTest` has the exact names for the same folders |

`SerialAlarm` and `SerialCounter` import nothing of the engine or the planner, and `promises/` is Python. But one author wrote each rule in all three, and the counter's references follow the engine step for step.
They can show a slip or a fault of recovery, but not a wrong rule.

## What was tried, and held

- Four alarms with holds on both sides, over `LAG`, `DISTINCT`, a pattern's matches and another such alarm, ran on three nodes through three pauses, three kills and three replacements. All 724 changes
  of 5,799 records equalled a separate reference, to the millisecond. No window was marked in that run, and no loss was tried.
- Each of the 69 definitions in 0.5.0's manual that a node of 0.5.0 took is still accepted, and none was named as outdated after an upgrade.
- A node of 0.5.0 with about 100 odd queries and alarms started on this release, and `upgrade status` named each that would now be refused.
- A counter that dropped out in most windows held back none of the alarms above it, through sums, a join, a union, a `HOP`, `RAISED` and another alarm.
- Of 20 conditions over a partial first window and a dead key, each raised as the manual says. `SUM(v) > 100` did raise, unmarked, in a partial window whose earlier rows might have been negative. That is the manual's assumption about signs.
- Twelve counters that reset, wrapped, dipped or dropped out gave marked totals or NULL. One that 0.5.0 totalled is now NULL: 100, 110, 0, 110, 2000, 2010.
- A hold on records followed a limit that was lifted, set to NULL, lowered, or lifted and put back, also through a subquery and a `LEFT JOIN`.

What did not hold is in [B4 and B6](../bugs/b4-b6-what-the-refusals-got-wrong.md), and in [B7](../bugs/b7-hold-ignores-a-lifted-limit.md).
