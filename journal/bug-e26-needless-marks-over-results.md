# E26: `INCREASE` over results marks windows that are whole

**How it showed.** An independent tester of the fix for [E4](bug-e4-keys-that-change.md) took each minute's `MAX(wh)` beside a `TIME_WEIGHTED_AVG`, and each hour's `INCREASE` above that. A healthy meter reported every 90 s,
and every hour had `gap`. The values were right.

**Cause.** `Absences` says of a whole query whether it could hide a meter. A condition in any column counts, even one that the planner wrote.

**Still open.** `MetersTest.aConditionOnAnotherColumnMarksNothing` shows it. The fix is to keep that fact for each column, which has not been tried. The wider rule stays meanwhile, since the narrower one billed 90 for 50 with no mark.
