# Why the storm at 20 million records a second does not last

## The problem

Three nodes on 8 cores passed a storm of 20 s at 20M records a second, and failed one of 45 s. [We had two suspects](storm-at-thirty-million.md#the-cliff-is-the-disk): the deletion of segments, and the disk's own limit.

**It is the disk.** It has slow spells in which it takes about as much as the storm writes, or less. Deletion is a small part.

## The method

All figures are from 32-core AMD EPYC VMs that ran nothing else, with one virtual disk: ext4 with `discard` and no journal. `experiments/disk/probe.py` runs three plain writers that append and sync every 6 ms.
It can also run the storm, and set each second's p99 beside the disk's counters, the stolen time and the slowest of its own small syncs. The storm writes 440 MB/s at 20M/s, of which the records' three copies are 408. Each row is one run.

## Plain writers

| VM | Offered | Old files | Outcome | Each second's slowest write and sync, ms |
|---|---|---|---|---|
| A | 420 MB/s for 45 s | Kept | It kept up | 1 to 4 |
| A | The same for 40 s | Deleted after 5 s | It kept up | 8 to 31, once deletion began |
| A | The same | Written over | It kept up | 1 to 2 |
| A | 3,000 MB/s for 20 s | Kept | 2,100 MB/s | 14 to 27 |
| B | 420 MB/s for 15 s | Deleted after 3 s | It kept up | 17 to 35, once deletion began |
| B | The same | Shrunk a MiB at a time | It kept up | 1 to 4 |
| B | 630 MB/s for 24 s | **Kept** | **490 MB/s after 14 s** | 2 to 4, and then 56 to 68 |
| C | 630 MB/s for 30 s | **Kept** | **420 MB/s after 22 s** | 2 to 6, and then 64 to 118 |

So a deletion holds up syncs by 10 to 30 ms, and two disks of three slow down with no deletion at all. That is why an earlier trial on one VM had seemed to clear the disk.

## The storm

These ran on B for 60 to 72 s, with a trial switch in the code that frees a deleted file. At most 10 ms a second, on average, were stolen from the nodes' cores.

| Deleted segments | Worst 5 s, ms | The probe's slowest sync outside a spell; in it, ms | MB/s in the spell, at least |
|---|---|---|---|
| Freed at once | 791 | 3 to 6; 21 to 45 | 433 |
| **Never freed** | **3,135** | 3 to 5; 15 to 59 | 390 |
| Freed 2 MiB at a time | 7,967 | 3 to 9; 32 to 65 | 371 |

Outside the spells a second's p99 was about 85 to 170 ms, also while 400 MB/s were being freed. In them, copies took about 250 ms, credit shrank, and two to three of the eight cores were idle. The backlog that built up then made the worst seconds, just after the spell.
The collector took 0.08 to 0.14 cores. The pauses in the slowest seconds were 5 to 49 ms, and the heaps ended at their first size. Checkpoints, results and all else are under a tenth of the bytes.

On C, [over 120 s](runs/storm-of-two-minutes.md), a spell came every 30 to 40 s and lasted for 10 to 20. Our guess is that the host writes its cache back with that period. We could not see the host.

A's disk had no spell, but its host took 4 to 9 cores from both storms that ran there, and both failed. One of them had its folders in memory.

## What was tried

| Option | Result |
|---|---|
| **Leave a segment's upkeep to another thread** | Kept. See below |
| Free a deleted segment 2 MiB at a time | Built, and not kept: `experiments/disk/freeing-in-steps.patch`. It cures the plain writers' 30 ms. But the storm was worse with it in three comparisons of three, and wrote less in the spells. Perhaps 200 small discards a second cost a busy host more than 7 large ones. The spells differ too much for that to be proof, but nothing showed a gain. Two of the three were against 0.6.0, so the upkeep's change was in them as well |
| Write over old segments | Not built. It would remove the same 30 ms, and the storm fails with no deletion. Whether it would shorten the spells was not tried on a disk that has them |
| Write fewer bytes | Not built. Padding and syncs are part of the 7% that is not records. A record's columns are packed to their ranges. Feeder, substation and region follow from the meter in this benchmark, and coding for that would only fit the benchmark |

## A segment's upkeep

At 20M/s a node seals a segment twice a second, and deletes some once a second. The log's writer did both between two commits. A seal took five syncs: the index, the new file's name, and three for the summaries. A deletion took four or more, and the audit's mark three.
All three nodes hold the same bytes, so they should seal at about the same moment, and then waiting for only two of them hides nothing.

The index now goes with the commit that fills the segment. The summaries, deletions and the mark go to a queue of their own, in the same order as before. The writer waits for one sync, of the new file's name.
Opening always made missing summaries again from their segments, and a file that outlives its summary is deleted again. So no format changed. `LabelledLogTest` counts the writer's syncs, and stops the upkeep at each step.

`experiments/disk/slow_syncs.c` makes every sync 15 ms slower. One node had two cores of a shared VM, 400 queries, 100 producers and 8M/s for 25 s. The builds took turns, and the new one has the rest of this release too.

| | An ack's p99, ms | A second's p99 of results, at the median | Worst 5 s |
|---|---|---|---|
| 0.6.0 | 159; 161; 154 | 209; 205; 192 | 242; 263; 265 |
| With this | 105; 93; 97 | 155; 130; 128 | 208; 235; 199 |
| With freeing in steps too | 93 | 129 | 161 |

That helps where syncs are slow. It was not timed by itself at 20M/s. It cannot help where the disk takes fewer bytes than are offered.

## What stands in the way

- 20M/s needs a disk that always takes well over 440 MB/s, or a disk for each node. 30M/s needs half as much again.
- In a spell the nodes wrote as little as 310 to 400 MB/s on C, where plain writers got 420. Credit keeps the disk's queue short, and may leave it idle at times. That was not traced.
