# K29: nodes with a few MB of memory

**How it showed.** In simulator seeds, on heaps of 1 to 5 MB.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An ordinary query was stopped for 519 kB of state on a heap of 4.8 MB (seed 443) | State that cannot be split had a tenth of the heap, though windows have up to 40% | Up to 16 MiB it may have half of what other state leaves | `TightWindowsTest.aQueryThatCannotBeSplit...`, and the seed |
| Windows took twice their share | Sliding windows are prepared in a lull, which copies their panes. Every shard did so at once, without asking for room, and was charged only at its next step | A shard prepares only while there is room to spare, sets it aside, and is charged at once | `TightWindowsTest.slidingWindows...` |
| Folds passed their share | A graph kept its scratch space between tasks | It lets go of scratch that is over half of the share | Seeds only: `Accounted` allows folds 512 KiB where it allowed 2 MiB |
| Forks were seldom given live batches | A batch was charged once for each family that had it in its queue, and none was queued while graphs filled the share | `SharedBatches` charges it once. An eighth of the share is kept for such batches | Seeds only |

`Accounted` no longer allows windows an extra eighth of their share.

**Why 16 MiB.** A larger state's checkpoint needs large arrays, for which a heap may have no stretch however much is free. So heaps from 160 MiB keep their limit.

**What is left.**

- A block of rows takes 16 kB for each column whatever the heap, and one fork folds whatever room there is. On heaps under about 2.5 MB that alone passes the share for folds.
  `SimulationTest.foldsKeepToTheirShareOfATinyMemory` shows it.
- With 400 kB of planned memory, 369 forks under steady load go at about a fifth of real time. `ForkTest.aCrowdOfForksInLittleMemoryKeepsUp` shows it.

**Cost.** On a node whose windows fill much of their room, a sliding window closes without having been prepared, and so later. That was not measured.
