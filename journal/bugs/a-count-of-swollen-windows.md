# A test counted the windows that a backlog fell into

**How it showed.** From e94112eea, `BacklogsTest.evenWithNoWatermark` found three windows of over 10 rows, where it demands four. We feared a missing mark.

**Cause.** No mark is missing. These are the rows of each window, by the second at which it ends. The usual number is 8.

| | 22 | 24 | 26 to 30 | 32 | 34 | 36 and 38 |
|---|---|---|---|---|---|---|
| Before | 13 | 25 | 8 | 11 | 35 | 8 |
| After | 14 | 24 | 8 | 9 | 37 | 8 |

All of them are marked in both runs, and both have 52 rows more than usual. The slow gateway now begins to catch up 67 ms later, so two rows cross the boundary at 32 s. The third of its quick rows used to make that window by 10 ms.

The commit merges waiting partials in one task, which moves the course of the seed. With only `Windows` put back, the test passes. That would cure nothing, so the product stays as it is.

**A wrong guess.** We suspected the earlier rounds of f1eb775a2. Every acknowledgment that was traced came at the same time before and after it.

**A check that does not depend on the boundary** demands a mark on every window of over 8 rows, and that these hold at least 52 rows more than usual. Seven tests share the assertion, and at least two of them were seen to pass it.
