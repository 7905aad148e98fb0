# K29: nodes with a few MB of memory

It was on the first list of known bugs.

**How it showed.** In simulator seeds, on heaps of 1 to 5 MB.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An ordinary query was stopped for 519 kB of state on a heap of 4.8 MB (seed 443) | State that cannot be split had a tenth of the heap, though windows have up to 40% | Up to 16 MiB it may have half of what other state leaves | `TightWindowsTest.aQueryThatCannotBeSplit...`, and seed 443 |
| Windows took twice their share | Sliding windows are prepared in a lull, which copies their panes. Every shard did so at once, without asking for room, and was charged only at its next step | A shard prepares only while there is room to spare, sets it aside, and is charged at once | `TightWindowsTest.slidingWindows...` |
| Folds passed their share | A graph kept its scratch space between tasks | It lets go of scratch that is over half of the share | Seeds only: `Accounted` allows folds 512 KiB where it allowed 2 MiB |
| Forks were seldom given live batches | A batch was charged once for each family that had it in its queue, and none was queued while graphs filled the share | `SharedBatches` charges it once. An eighth of the share is kept for such batches | Seeds only |
| Folds still passed their share (seed 628) | The fix above made it worse: a family set aside twice what a step had added, which now included its scratch each time | Scratch that was let go of is set aside once | The seed |
| Forks missed 300 ms (D3; seeds 691 and 776) | One replica that asked for old batches turned off the live ones for up to 10 s, for all. This had nothing to do with memory, though a small one makes replicas fall behind | They are off only while the log shows no replica within 2 s | `ForkTest.aReplicaThatCatchesUp...` |

The allowance `UNFED_FORKS` is gone: about 150 seeds that plan on under 16 MB, nearly all with up to 5 nodes, did not need it. `GivenUp` still excuses dropped forks under 16 MB, and was not tried without.

**Withdrawn too soon.** The same seeds needed neither `NO_KEPT_VALUES` nor the extra eighth for windows. Further seeds did, so both are back.

**Why 16 MiB.** A larger state's checkpoint needs large arrays, for which a heap may have no stretch however much is free. So heaps from 160 MiB keep their limit.

**What is left.**

- A block of rows takes 16 kB for each column whatever the heap, and one fork folds whatever room there is. On a heap of 1.5 MB that alone can pass the share for folds.
  `TinyHeapTest` shows it with 21 columns, and 9 of 48 seeds with such heaps did. To mend it, a block's length would have to follow the heap, and it is part of the format of rows.
- Windows have passed their share by a step there. None of those 48 seeds showed that, and nor did ten scenes with up to 30 growing queries or alarms.
- On a heap of 1.3 MB a query was still stopped, for taking 38% of the room for windows, when queries kept their values. Two of the 48 had one stopped for a step of over 8% of the heap. Both are documented limits. We deleted the marked test of the first, and put it back when a reviewer found that its seed still fails.
  Traced since, its four slices hold 311 of the room's 509 kB, over three times as much as any other query, when the room is full. So the rule chose rightly. A small query that was stopped in another's place was [C41](c41-stops-by-stale-sizes.md).
- With 400 kB of planned memory, 369 forks under steady load go at about a fifth of real time. `ForkTest.aCrowdOfForksInLittleMemoryKeepsUp` shows it.
  Longer turns to pull batches, 30 times as many of them, and both together did not cure it. The shares for inboxes and results, of 16 and 20 kB, were then over their limits.
  Nor did 16 reruns at once beside those: after 6 s the median fork was 4.2 s behind, against 5.0. Forks also wait while the share for results is full. Without that wait too it was 1.6 s behind, but the worst 6.6 s, and the share held 32 times its limit.

**Cost.** On a node whose windows fill much of their room, a sliding window closes without having been prepared, and so later. That was not measured.
