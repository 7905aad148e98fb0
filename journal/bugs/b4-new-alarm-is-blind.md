# B4: a new alarm is blind for its first window

**Found by** a model that read the manual for faults with default settings, and ran them on 0.5.0.

**How it shows.** Three trips just after the `CREATE` do not raise "three in an hour", and nothing is raised for that hour. 400 V does not raise `MAX(voltage) > 253`. Nobody is told.

**Cause.** Alarms skipped partial windows, so that a short sum would not raise `SUM(kw) < 80`.

**Fix.** A partial window lacks rows as one with a gap does, so from level 9 the same test judges it: the verdict counts if no missing row could undo it. The key is not reported as held back, or
every new alarm on a low count would be a problem in `status`. A stall in a partial window gives a `lost` line, as in any other.

| Question | Choice | The other way |
|---|---|---|
| A mean, which any earlier row could move | It counts, as in a gap, and its change is marked | To wait leaves a lasting overload unraised for a whole window, which may be 31 days |
| A window over results | It is judged only if no row in it comes of a partial window | `ON by_feeder RAISE WHEN kw < 80`, created with its query, would page at every creation |

The engine cannot tell those two kinds of partial window apart, since it does not know its inputs' plans. The catalog could, but an input may expire while a window of 31 days is still partial, and replicas would then
disagree. So the sequencer decides once, and logs `RowsWhole` with the new stream.

**What failed.** An alarm that is created again under its name may have windows that end before the old one's last, and subscribers are not given those. They were always partial, so no change fell in them. Now a key raised
there, unseen, and two tests of reused names failed. Such windows are still skipped.

**Over new results.** The first fix left an alarm over an equally new query, union or join blind, since its values may be wrong in either direction, and a `HAVING` or a join may have made rows that should not exist.

| Option | Why not |
|---|---|
| Judge every such window, and mark the change | `kw < 80` would page at every creation |
| Skip them, with a `lost` line | Three trips in the first hour would still raise nothing |
| Merge the query into the alarm | It fits one layer, and no union or join |
| **Follow how each column leans** | Chosen. `Leans` works that out from the plans, the sequencer logs it as `RowsLean`, and the test for gaps bends those columns |

None was benchmarked, since only partial windows are touched. The analysis is cautious. What it cannot follow may be anything, and a window that then meets the condition is a `lost` line. So a new alarm on a low sum of results
gives such a line for each partial window that is low. Values from two inputs are marked, since the inputs may have begun apart and would then not grow by one factor.

**No record at all.** A low count with no key watched from its start only on `accepted_at`. Under a watermark that follows the clock it now begins at its first whole window of level 9. That is worked out from
the log's times and not when the alarm is built, since a replica that restarts after the upgrade would build it differently. Where the watermark follows the data, or over results, it still waits for its first row, and `CREATE` says so.

**Tests.** `WindowAlarmTest.aPartialWindowIsJudgedUnlessEarlierRowsCouldExplainTheVerdict` and the one after it, and `NewAlarmsTest`.
