# E26: `INCREASE` over results marks windows that are whole

**How it showed.** An independent tester of the fix for [E4](e4-keys-that-change.md) took each minute's `MAX(wh)` beside a `TIME_WEIGHTED_AVG`, and each hour's `INCREASE` above that. A healthy meter reported every 90 s,
and every hour had `gap`. The values were right.

**Cause.** `Absences` said of a whole query whether it could hide a meter. A condition in any column counted, even one that the planner wrote.

**Fix.** It follows each column down to what it is made of, and a stored plan lists the columns of its input that may have absences. `INCREASE` asks only about those of its counters.
The same change closed [several unmarked absences](e4-keys-that-change.md#factors-joins-and-thresholds).

**Test.** `MetersTest.aConditionOnAnotherColumnMarksNothing` and `norDoesALeftJoinMarkItsFirstSide`.

**Cost.** A byte or two a plan, and one for each column in the list. A query over results from before data format 5 has no list, so all its columns count until it is created again.
