# W16: missed rows left uneven windows short and unmarked

**How it showed.** An independent tester created a query after [rows that were not yet believed](w14-rows-missed-after-a-hole.md). `CUMULATE` gave 10, 30 and 50 for 20, 40 and 60,
and a month of 30 days lacked 10 rows, with no mark. A plain hour was marked.

**Cause.** The mark came only from the loss's notice, which leaves a window's note alone if it has one. A window that is not of its nominal size always has one. A real loss marks through the
shard's gaps as well, and missed rows did not.

**Fix.** `Results.hasGap` asks `MissedStamps`, which alarms use too.

**Test.** `UnevenWindowsTest`.
