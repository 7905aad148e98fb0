# B4: a dead key never meets `COALESCE(SUM(kw), 0) < 5`

**Found by** a model that read the manual for faults with default settings, and ran them on 0.5.0.

**How it shows.** A feeder falls silent, and is not raised. Adding `AND COUNT(*) >= 0` raises it.

**Cause.** An empty window could meet only a condition that reads a `COUNT`. That was [a guess](../alarm-edges.md#empty-windows), so that `COALESCE(SUM(kw), 0) > 900` would not clear a dead feeder. But that is what its author wrote.

**Fix.** From level 9, counts are 0, other aggregates are NULL, and the condition decides. `EmptyWindows` works out once whether any empty window can meet it, so other alarms keep and wake no more keys than before.

**What failed.** The first form was plain three-valued logic. `MAX(v) > 0 AND EXTRACT(HOUR FROM window_end) < 24` could then be cleared by the time alone, so its 200 raised keys were judged in every window of a year's
hole in the data, and `StepWorkTest` saw the alarm shed. So a window in which all of a condition's tests of aggregates are NULL is no reading, as before.

An alarm with no aggregates over results judges rows, and an empty window has none. Otherwise `prev IS NULL` over a `LAG` would raise every key between two of its rows.

**The upgrade.** A raised key sleeps once an empty window has left it alone, and a replica that restarts wakes it. Under the new rule that replica would clear it, and the others would not. So the first window of level 9 wakes every key.

**Tests.** `WindowAlarmTest.aDeadKeyMeetsAConditionThatTakesNullForNoLoad` and the two after it.
