# E36: `tail --cursor` repeats lines after `kill -9`

**How it showed.** The manual says so, and a review of the manual for doubled answers picked it out.

**Cause.** The cursor is saved every 100 ms, after the lines that it counts.

**Fix.** If the output is a file, the cursor file holds its identity and length while `tail` runs. After a kill, `tail` reads the lines past that length, and moves its cursors past them. It also syncs the output before
each save, so a power cut cannot leave the cursor ahead.

| Dropped | Why |
|---|---|
| Saving after each line | It only narrows the gap, at a sync a window |
| Skipping as many bytes as the file has gained | Several queries' lines come in another order the next time |
| Cutting the file back to the saved length | That deletes what other programs have appended. Only a last line or window of its own that may be unfinished is cut |

A pipe and a file cannot be written in one step, so a pipe gets each line at least once. The output is read through `/dev/stdout`, which was tried only on Linux.

**Tests.** `TailPrinterTest`, and `NoticesTest`, which kills a real `tail`.
