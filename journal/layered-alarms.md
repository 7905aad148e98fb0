# An alarm means the same however it is layered

An alarm over results saw only plain rows. It could not tell a key with no records from one that a test had left out, knew nothing of what a column could hold, and took a table's values for constants
([V2](bugs/0.7.0-v2-layered-alarm-never-clears.md), [V4](bugs/0.7.0-v4-countdown-ignores-a-subquerys-table.md), [V5](bugs/0.7.0-v5-edit-keeps-an-alarm-from-clearing.md)).
`Lineage` now carries three facts about each column through the plans: its extent, its value in an empty window, and whether a table gave it. It is worked out from the stored plans, and is never stored itself. No option below was benchmarked,
since all but the judging of empty windows happens at planning.

## A key with no row

| Option | Verdict |
|---|---|
| Refuse what could never clear, and nothing more | `n >= 3` can clear at a row of 1 or 2, and would still stay raised through any quiet spell |
| Refuse every condition that an empty window could meet | It takes away the manual's own `n >= 3` |
| Merge the query into the alarm | It fits one layer, and a named query's replacement would not reach the alarm |
| Rewrite `n` as `COALESCE(MAX(n), 0)` | It changes the alarm's rows, so no running alarm could be replaced, and it is wrong where a key has several rows |
| **Store the empty window's row in the rule** | Chosen, as `AlarmRule.OnResults`, from level 10. The alarm's rows and saved state are as before, so a replacement can add or remove it |

A join has no row if either side had no records. So each column says for which sides its empty value is sure, and the alarm is accepted only if its verdict is the same for all of them.

The stored row can go stale when a query under the alarm is replaced, as by a new `HAVING`. Such an edit is refused unless the request replaces the alarm too. `apply` adds that by itself, and the sequencer no longer takes an unchanged text
for a repeat in that case. The alarm's new rule begins at once, while the old query gives windows until its heir takes over. If the edit both removes a `HAVING` and replaces the alarm, a row that the old query hides in that time passes for an empty window.

## What could never clear

`Extents` gives each value a few spans, through `FILTER`, `CASE`, `NULLIF`, `COALESCE`, the aggregates and plain arithmetic, and `Truth` tries only the places within them. One span was not enough for `<> 0` or `NOT BETWEEN`.
Any other function may give anything, so only a refusal is sure. A filter on one column with a test of another, as in `MAX(kw) FILTER (WHERE v < 207) > 0`, can clear in principle, and is accepted.

An alarm over results is refused too if only a count of 0 or the like could raise it, and no such row can come. The first build refused every one that could never raise. But `v < 3` over `HAVING v > 6` does what the same rule does on a window,
so that is taken as before.

## Tables

| Option | Verdict |
|---|---|
| Copy the query's join into the alarm | The alarm would gain a `reason` column and a table that its text does not name, and each edit of the query's `WHERE` would leave the copy stale |
| Refuse every alarm over a query with a join | A feeder's sum over `JOIN meters` is the commonest layered alarm, and no single row of the table takes its key out |
| **Refuse where the key names the joined row, or a countdown reads its values** | Chosen. The alarm is accepted if its own conditions demand the same of that row, or if an empty window clears the key |

## The tests

`LayeredAlarmsTest` draws rules, writes each in up to nine forms, and runs them in one simulated node beside the plain form, whose code is older and was not changed for it. It found three faults in the first build: a `LAG` over windows lost the
empty row, a widening cast lost its extent, and `n + 0` was taken to be nullable. All nine of its cases fail on the code from before the fix.
