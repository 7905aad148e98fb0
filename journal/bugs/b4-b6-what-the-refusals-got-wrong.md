# B4 and B6: what the first refusals got wrong

**Found by** a model that did not write them. It sent 105 statements to a node of 0.5.0 and to a cluster of the new build, and judged each difference.

| Fault | Cause | Fix |
|---|---|---|
| Days in `Europe/Paris` could not be joined to days in `Europe/Berlin`, nor `America/Chicago` to `US/Central`, nor `Asia/Tokyo` to an offset of 9 hours. 0.5.0 answers each rightly | Zones were compared with their names and their past | They are compared by their rules from 2026 on, and a zone that never shifts is an offset |
| `COUNT(*) >= 3 FOR 2 MINUTES` over an alarm on windows was refused. 0.5.0 answers it rightly | Its changes were taken to come at any time, but they come in windows that the user chose | A count over windows of more than 200 ms is accepted |
| `ts - ts % 60000 minute` and `ts + 5 milliseconds` were refused | Any time that ended in an integer and a unit was | Both are accepted |
| `LN(AVG(v)) > 1 FOR 3 SECONDS` over `LAG` was accepted, and planned on windows of 200 ms, where no hold lasts. So were `GREATEST`, `COALESCE`, arithmetic on counts, and `AVG(v) > 5 OR k = 7` | `Truth` says yes where it does not know. That is the safe side for "could it clear?", and the wrong one for "could an empty window keep the hold up?" | `Constants` works out what an empty window gives. Such an alarm now goes by rows, or is refused if an empty window would clear it |
| An alarm with `FOR` over a named join of a sliding hour and a whole one still depended on the order of the sides | Only a join in the alarm's own statement gave it the common ends, or told it which columns a `LEFT JOIN` leaves NULL | Both go up through the layers |
| An alarm on the `SUM` of rows that had passed a `HAVING` could stay raised with no notice | A test was forgotten once an aggregate lost its bound | It has the notice |

In a session's zone, `ts + CASE ... INTERVAL '1 day' END` added 24 hours. The days now follow the branch that is picked. PostgreSQL also turns each 24 hours of `b - a` into a day. That was not copied, since
`a + (b - a)` would then miss `b` by an hour, and results keep an interval as milliseconds.

## What was weighed

| Option | Why not |
|---|---|
| Compare two zones from the day of planning | One text would then get different verdicts on different days, and in `run` |
| Use the engine's evaluator for an empty window | The planner's module lies under the engine's. So `Constants` knows only NULLs, choices and plain arithmetic, and `LN(COUNT(*) + 1) > 1 FOR` over such rows is still accepted |
| Refuse an alarm whose `HAVING` hides only some clearing rows | It can stay raised for good: `kw > 800` over `HAVING kw > 500` does when the load falls from 900 to 100. But `HAVING kw > 0` has the same form, hides a dead sensor, and must not clear. Nothing in the text tells them apart, so the notice stays |

## Refused at first, though 0.5.0's rows may be what was meant

Each refusal names a form that works: quarters `LEFT JOIN` hours, a join of quarters that a `WHERE` has cut down to whole hours, `FOR` over a union of two slides where every key is in the shorter, `COUNT(*) = 0` over a union of
windows and an alarm's changes, days of two zones that an offset brings together, and an unused alias `lt` before `JOIN`.

**Tests.** `MeaningSqlTest` and `PostgresZonesTest`.

## Accepting those

| Statement | Now |
|---|---|
| Quarters `LEFT JOIN` hours | Accepted with a notice. It leaves no row out |
| A join of quarters that a `WHERE` has cut down | Accepted with a notice, if a test under the join or over it reads a time. Which windows pass is not worked out |
| `COUNT(*) = 0` over a union of windows and an alarm's changes | Accepted, if the windows have every end of the union (`Rhythm.Kind.MIXED`) |
| Days of two zones that an offset brings together | Accepted. Zones are compared less their first offset |
| An unused alias `lt` | Accepted before `USING`, which the one dialect with an `LT JOIN` lacks. With `ON`, the text is valid in both and means two things |
| `FOR` over a union of two slides | Still refused. It is right only if every key is in the shorter, which depends on the data, and a key of the longer never raises. To refuse no such statement would bring that silence back |

`LN(COUNT(*) + 1) > 1 FOR` is refused too, and `< 1` is accepted. The functions of one double moved from the engine to `Scalar`, so both work them out alike. For any other constant that the planner cannot work out,
it no longer assumes that an empty window keeps the hold up, and refuses.

A `HAVING` that hides only some clearing rows stays a stated limit, for the reason in the table above: one text has two right answers.
