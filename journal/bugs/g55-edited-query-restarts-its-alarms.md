# G55: a query with a subquery could not be edited after a new column or an upgrade

**Found by** a model testing the operator's tools (`t9-edited-query-restarts-alarms.py`).

**How it showed.** A constant was changed in a query with `INCREASE`, after its stream had gained a column. That was refused, and `apply` started the query afresh, so the alarms above it forgot their keys.
The same happened after `upgrade finalize`, if level 8 plans its subquery in another way.

**Cause.** As in [G43](g43-new-column-blocks-a-new-threshold.md), whose fix covered only alarms.

**Fix.** Any replacement is planned again on its first columns, and if its subqueries are from level 7, by that level's rules, until it has the running subqueries. `upgrade status` goes on naming one that so keeps an old rule.

**A mistake.** At first every query could fall back on level 7. A model testing the fix added `MAX_BY` to one on a new cluster, and got the old rule's tie (`RunningInputsTest.aNewQueryIsNeverReplacedUnderAnOlderRule`).

**Tests.** `RunningInputsTest.aQueryThatIsReadCanBeEditedAfterItsStreamHasGainedAColumn` and `OutdatedQueriesTest.soIsAnOlderQueryWhoseSubqueriesWouldNowDiffer`.
