# The threshold of an alarm over a query could not be changed

**How it showed.** `CREATE OR REPLACE ALARM overload ON by_feeder ... WHEN kw > 950` was refused, with the advice to differ only in the conditions.

**Cause.** A window of results may have several rows for a key. The planner reduced them with aggregates such as "the last value where the condition holds", so the threshold was part of the
source. A replacement keeps its source, which every node is folding.

**Fix.** The source gives each row, with only the columns that the rule reads, and the alarm picks each key's deciding row (`DecidingRows`). Alarms that differ in their thresholds now share a source, as others do.
Stored plans run as before. Ten alarms over 6,000 random readings gave the same changes under both plans. A clear now reports the last row that met its condition, where it took the last of any.

| Option | Why not |
|---|---|
| Let a replacement change the source | The fold would have to change on every node at one window's edge, for which queries need an understudy |
| Plan `kw > 900` as `MAX(kw) > 900` | It fits only simple comparisons, and loses the row to report |
| Keep the old plan for replacing an old alarm | Two planners for one statement, for good |

**Cost.** The source has a group for each row, and not for each key, so the limit on a window's rows applies to what the alarm reads. An alarm of this kind from before 0.4.0 must be dropped and created before even its holds can change.

**Tests.** Two in `QueriesOverQueriesTest`.
