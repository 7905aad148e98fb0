# V7: a count of raised keys hides a presumed raise (open, XV7)

**Found by** a model testing the fixes to alarms.

**How it shows.** `SUM(kw) > 900` raises one meter in its partial window, with a mark, though the whole window's sum is 0. A second meter is later truly over. `COUNT(*) >= 2` on `RAISED` of that alarm then raises with no mark. 0.6.0 does the same.

**Cause.** Going by the behaviour, a change is marked only if the change that moved the count was. The doubt of keys that are still counted is not kept.

**Design.** Keep with each count how many of its keys were raised with a mark. Mark a change, and what is raised, while that is above 0. Nothing has been tried.

**Test.** A marked case of `AlarmFormsTest`.
