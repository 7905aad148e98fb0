# B4: `FOR` over `LAG`, `DISTINCT` or sessions never raised, and an alarm over `HAVING` never cleared

**Found by** a model that re-created other people's reports with its own inputs.

**How it showed.** A sensor that was stuck for 19 minutes gave nothing under `v = prev FOR 10 MINUTES`, in the very form that a refusal advises. An alarm on
`kw > 500` over `HAVING AVG(kw) > 500` stayed raised after the load fell to 1.

**Cause.** An alarm on results took every window of its input for a reading, and a missing row for an empty window. That is right only where a live key has
a row in each. The planner knew of one exception, windows of 1 ms.

**Fix.** [The planner now knows why a row may be missing](../missing-rows.md). Rows that come at any time get `RowAlarm`, in which a reading stands until the next.
An alarm that a test under it keeps from ever clearing is refused.

**More of the kind** were found on the way, and are fixed too:

- `FOR` over another alarm's changes, as in an escalation, and over a pattern's matches.
- `FOR` or a test for silence over a union of two slides, and `FOR` on a window that is shorter than its input's slide.
- `FOR` with an aggregate over an alert's rows.
- Two rows of a key within 200 ms counted as one, so a spike that ended at once stayed raised until the key's next row.

**Tests.** `GeneratedAlarmsTest`, `RowAlarmsTest` and `MeaningSqlTest`.
