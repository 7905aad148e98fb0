# G43: once its stream had gained a column, an alarm on a subquery could not get a new threshold

**Found by** a model testing the upgrade (`t6-new-column-blocks-threshold-edit.py`).

**How it showed.** An alarm with `INCREASE` had nine raised keys, and its stream gained a column. `CREATE OR REPLACE` with another threshold was refused, and `apply` started the alarm afresh, so the keys were gone.

**Cause.** An alarm keeps its keys only on the same subqueries. A subquery is named by what it computes, and that includes all its stream's columns.

**Fix.** If a replacement's subqueries are not the running ones, it is planned again on the columns that the streams had when those began. If it then has just those, it reads them, and defines none.
A statement with both a `DISTINCT` and a `*` is left out, since a new column may change its rows.

A model testing that fix found the same loss in alarms that name `accepted_at`, whose number in a plan follows the last column's (`b7-new-column-moves-accepted-at.py`). From level 8 those are planned on their first columns too, and the sequencer takes such a plan by that schema's checksum.

**Test.** `RulesAsCodeTest.anAlarmOnASubqueryGetsANewThresholdUnlessANewColumnChangesItsRows`.
