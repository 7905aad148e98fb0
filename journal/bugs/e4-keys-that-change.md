# E4: a change of feeder or tariff counted steps twice

**How it showed.** A register rose by 14,300 Wh. Its rows added up to 23,800 with the feeder among the keys, 27,000 with a tariff, and 7,200 with the hour.

**Cause.** The previous reading was the group's, so a meter that came back to a group stepped from its last visit.

**Fix.** `Meters` leaves out of the partition each key that comes from a table or from the time. It refuses a query in which that leaves the meter in doubt.
`TIME_WEIGHTED_AVG` refuses keys from the time, since its last value would stand on into the other group's hours.

A `FILTER` on the time or a table had the same fault, and now picks among the steps.

An independent review showed that a key from a table spoils that mean in the same way, so it is refused too.

## Columns that change, and `WHERE`

The first list of known bugs kept two cases. A meter that left a `WHERE` and came back was billed for its absence, and a tariff that is a column of the stream, or of results, counted steps twice.

**Cause.** The `WHERE` ran before the sequence, which so never saw the readings in between. And nothing in a schema tells a tariff from a second register of the same meter.

**Fix.** `Picks` sorts conditions by what they read. Those on the time or the meter's row in a table now run after the steps are taken, which gives the exact energy. For the rest the
values decide, in `Neighbours`: one counter's readings under another key lie within the step that spans them. Such a step is unknown if the other readings are in another group. If they were
left out it is only marked, since `WHERE quality = 'good'` wants just that step.

A filter inside another query hides its readings for good. So a plan records whether one may lie under it (`Absences`), and over such results a step that is longer than usual is marked.
That first looked only at `WHERE`, for a list of operators. An independent tester of the fix billed 90 for 50 through `FILTER`, `HAVING`, `IS TRUE` and `COALESCE`. Now every condition counts unless it is known to be harmless
(`MetersTest.soIsOneThatTheyMakeAfterTheirFilter`). A third tester got through with `MOD` and `IS NULL` on a column that was also selected.

**Dropped.** Refusing two plain keys is sound, but refuses `GROUP BY feeder_id, meter_id`, which 0.2.0 allows. Judging by one step alone would take two meters of a large feeder for one now
and then, so the evidence adds up. Marking long steps in every query would keep the filter cheap, but would mark every meter that reports at uneven times.

**Limits.** A lone key is taken to name the meter. A test inside another query, of the one number that the counter is made of, is taken to be about the reading. Two meters that share a key, report at different times and stay within a step
of each other give NULL.

**Test.** `MetersTest`.

**Cost.** A few texts that gave wrong sums are refused, and so are more than four plain keys. A query with such a condition sorts all of the stream's records, and with one on a table
or the time it keeps every meter's counter. With n keys, a record takes 2^n - 2 more lookups. None of this was timed.

## Factors, joins and thresholds

**How it showed.** The third tester billed 90 for 50, unmarked, over `MAX(wh * f)` with `f` from a `LEFT JOIN`. So did `WHERE tariff < 1` beside `MAX(tariff)`. Reading the code for those found three more: a join of results,
what a `MAX_BY` goes by, and `INCREASE(wh * f)` on the stream itself, with either kind of join.

**Cause.** Every selected number counted as the reading, and only conditions counted as ways to hide one. On the stream, a reading with no factor was NULL, like one that was never taken.

**Fix.** Absences are [kept for each column](e26-needless-marks-over-results.md), and a test is harmless only if it reads nothing but that column's one reading. A joined value counts, and so does each column that a join of results can leave out.
On the stream, `Factors` gives the counter with 1 for each factor, and `Unjoined` marks a step that spans such a bare reading. That needed a new plan, `WarySteps`, so stored queries give what they gave.

**Dropped.** Marking every step after a missing factor would mark each window of a meter whose second register has none. The shadow could have been a second register, with no change to the engine, but its first step
would be judged in other units, and would mark new meters.

**Test.** `MetersTest.soIsOneThatTheyMakeAfterTheirFilter`, `aStepOverReadingsThatHadNoFactorIsMarked` and `anotherRegisterThatHasNoFactorMarksNothing`. The simulator's checker did not know the mark
of a long step, and failed seed 89 for one. It now allows just those.

**Cost.** A meter that reports at uneven times is marked over a join of results, or over a test of another reading, such as `WHERE export > 0` under `MAX(import)`. A counter with a factor sorts one more column, and keeps one more entry a key.
