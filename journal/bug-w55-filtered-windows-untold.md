# W55: a query says nothing of a marked window that has no rows

**Found by** reading, beside the fix of [W30](bug-w30-holds-cut-short-by-delays.md). A query on `accepted_at` gives no line for a window that a stall left empty, or that `HAVING` then filters out. The delayed rows count, once, in later windows.

**Cause.** A mark travels on a result, and such a window has none.

**Open, and no fix has been tried.** That of W30 would give a line from nearly every query for each window of an overload, to programs that were promised none for a window with no rows. Slices would have to join them alike.
A rule that must not miss an event should be an alarm. `StalledInputsTest.aWindowThatHavingFiltersOut...` is expected to fail.
