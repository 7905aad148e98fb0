# G44: after the upgrade, applying unchanged files made an alarm forget its keys

**Found by** a model testing the upgrade (`t6-unchanged-files-restart-alarm-after-upgrade.py`). The fix of [R1](r1-apply-leaves-the-cluster-unlike-the-files.md) had caused it.

**How it showed.** The first `apply` under 0.5.0, of files that 0.4.0 called the same, took nine raised keys and a look-up's rows, and exited with 0.

**Cause.** Release 0.4.0 had added a column and left a `SELECT *` without it. That now counts as a change, so all that reads it started afresh.

**Fix.** If a `*` lacks only columns that its stream has already, `apply` refuses to restart an alarm, a pattern or a `DISTINCT ON` for it. The error names both ways on. To leave the query narrow in silence would have brought R1 back.

**Test.** `RulesAsCodeTest.filesThatAddNoColumnCostNoAlarmItsKeysForAStar`.
