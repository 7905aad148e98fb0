# V1: a new alarm raises a healthy feeder, and a stall clears a live overload

**Found by** four models that tested 0.6.0: as a control engineer, for time and marks, from the leads of a design review, and from earlier testers' leads.

**How it showed.** Each of these raised in a new alarm's partial window, though no whole window met it. All but the last had no mark.

| Condition | The partial window had |
|---|---|
| `COALESCE(SUM(kw), 0) < 5`, `MAX(kw) IS NULL` | Only records with a voltage |
| `MAX(state) = 'fault'` | None of the later texts |
| `SUM(wh) / COUNT(DISTINCT meter) < 70` | Every meter, and half of their use |
| `MAX(kw_in) - MAX(kw_out) > 10` | Not the row with the larger `kw_out` |
| `SUM(kw) > 900` | The import, and not the export that cancels it |
| `MAX(rating) < 100`, of a joined table | Only the feeder's small transformer |

A stall cleared a steady load under `COALESCE(MAX(kw), 0) > 60` in the same way.

**Cause.** The condition was tried along a few lines through the possible values. No line changed a NULL or a text, moved one extreme without the others, or turned a sum's sign. Every verdict that survived them counted as sure.

**Fix.** From level 10, each aggregate has a range, and the condition is worked out over those. A verdict is certain, or presumed and marked, or held back. [The design](../bounds-on-incomplete-windows.md) has the options and the cost.

**Tests.** `IncompleteWindowTest`, of which 35 cases of 56 failed before the fix. `GapVerdictFuzzTest.noMissingRowsUndoAnUnmarkedRaise` draws conditions and missing rows, and judges the whole window. `NewAlarmsTest` has the layers.
The table in `WindowAlarmTest` now runs at levels 9 and 10, with the same verdicts.
