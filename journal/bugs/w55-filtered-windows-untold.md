# W55: a query says nothing of a marked window that has no rows

**Found by** reading, beside the fix of [W30](w30-holds-cut-short-by-delays.md). A query on `accepted_at` gives no line for a window that a stall left empty, or that `HAVING` then filters out. The delayed rows count, once, in later windows.

**Cause.** A mark travels on a result, and such a window has none.

**Fix.** The subscriber's node tells of each stall from the view, in a `delayed` [notice](../notices.md). The fix of W30 would have given a line from nearly every query for each window of an overload.

**Tests.** `StalledInputsTest.aWindowThatHavingFiltersOut...`, `StallNoticesTest`, and the simulator's `ToldOfStalls`.
