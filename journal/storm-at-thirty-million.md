# The storm at 20 to 30 million records a second

## The problem

Three nodes on 8 cores should pass at 30M records a second, and slow down gently past their best rate. With [subtotals](subtotals.md) in, a fold still took 100 ns a record in a running cluster, and 30M/s fell 18 s behind.

The tools were async-profiler, and a temporary line from each node every second: its credit, its workers, its partials, and how long requests, copies and folds took. All cluster figures are single runs of
`bench storm --nodes 3 --warmup 20 --seconds 20` on AMD EPYC VMs with Java 17. No answer was wrong or missing in any.

## What helped

| Finding | Change | Effect |
|---|---|---|
| A batch whose first request was small took no subtotals, and a small batch that had not paid kept the next large one from them. By the profile, a third or more of the rows went without | The choice is made at the first large block, and a failure says nothing of a batch twice as large | 99% of the rows at 30M/s |
| A sum fetched 2,048 cells, which had left the nearest cache again when it added to them. One cell in four also ends in another line | 256 at a time, and both ends | 12.5 ns became 11.5 |
| Cut sums checked each value while adding it, and multiplied by a sign so that they could be undone | A pass that only checks, and one that only adds | 8.6 ns became 6.2 |
| Four values came from one load only up to 14 bits, and a constant column was unpacked bit by bit | Up to 16 bits, and a fill | 6.7 ns became 5.6 |
| Finding a subtotal's cell called a list's method inside the loop, and a hot fold's range was read again for each row | Both were moved out | 7.7 ns became 7.0, and 7.9 became 7.8, which is within the noise |
| Early partials stopped only at 85% of the cores. Each costs a finish and three merges, about a third of the work that it holds | The work that one must hold grows as the cores fill | Not measured alone |
| At a high rate the last 70 ms of a second meet nearly every group, so sending the bulk ahead doubled the merging | After a try in vain, it rests for 16 epochs | Not measured alone. With the row above, merging and finishing took 0.34 cores at 25M/s, against 0.52 at 18M/s |
| With 20 to 28% of the time stolen and 8% idle, nodes took their cores to have room. They sent 10 to 17 partials a second and reran 1M rows | Shared cores are judged by the time that the host gave | Not measured alone, since no two runs met the same theft |

The nanoseconds are from the profile of `EngineBenchmark`, with old and new taking turns on one core. Its whole fold went from 76 to 72 ns. In a cluster at 20M/s, all of these together took folding from 2.01 to 1.55 cores, though those two runs were on different VMs of one kind.

## What did not

| Tried | Result |
|---|---|
| Finding subtotals' cells with no branch, and new groups in a second pass | 10.7 ns against 8.9 |
| Java's default limits on inlining | No difference in the engine |
| `-Xms4g -Xmn1g` at 30M/s | The collector took 0.12 cores against 0.15, but its pauses were 15 ms at the median against 12, and 45 at most against 34. The heap stays |
| Ticks of 25 ms at 30M/s | Ticks took 0.35 cores against 0.46, and the storm was no better |
| Fewer copies of batches | Not built. Joining, framing and staging them take under 0.2 cores together at 25M/s. The kernel's part of links and disks is twice that |
| Narrow cells | Not built. Fetching the sums' cells is the largest single loop, at 8 ns |
| Deleting segments more gently | Not built. In a script that writes as three nodes do at 30M/s, on ext4 with `discard`, deleting in step raised the longest sync of a second from about 10 to 35 ms. Deleting 1 GB a node at once stalled the writers for 370 ms |

## Where the cores go

These are from a VM that ran nothing else but a second storm's calm, on other cores. The run at 20M/s with the changes is from a shared VM, in a quiet minute. The one at 30M/s had a larger heap, and kept up for only 14 s.

| Cores, by cause | 20M/s, before | 20M/s | 30M/s | 60M/s offered |
|---|---|---|---|---|
| Folding | 2.01 | 1.55 | 2.07 | 2.22 |
| Requests | 0.72 | 0.73 | 0.77 | 0.90 |
| Windows | 0.60 | 0.49 | 0.65 | 0.70 |
| Delivery | 0.54 | 0.51 | 0.49 | 0.56 |
| Ticks | 0.53 | 0.59 | 0.42 | 0.41 |
| Batches and peers | 0.88 | 0.75 | 0.92 | 0.93 |
| Compilers and collector | 0.46 | 0.38 | 0.62 | 0.77 |
| **All** | 6.10 | 5.37 | 6.39 | 6.94 |
| A second's p99 at the median, in ms | 146 | 180 | 840 | |

The last two columns are means over the storm, and so take in its slow end. While 30M/s got in, folding took 2.1 to 2.5 cores, or 72 to 82 ns a record.

## The cliff is the disk

On the quiet VM, intake fell to about 11M/s after 9 to 15 s in four runs of four, at 30 and 60M/s, with cores idle.

| Run on that VM | Outcome |
|---|---|
| 25M/s | A second's p99 was 81 to 127 ms for 14 s, and then rose to 3,759. Copies then took 127 to 424 ms, and folds 67 to 125 |
| 30M/s, with `--dir` in memory | It passed, with a worst 5 s of 224 ms on 6.1 cores. That shows the cause, and is no figure for a durable log |

So the cores, the heap and credit are cleared. Each node writes 6.8 bytes for each record, and the three write 610 MB/s to their one disk at 30M/s. Why the disk then slows is not settled.

| Suspect | For | Against |
|---|---|---|
| The disk allows a burst of about 4 GB, and then 230 MB/s | That fits the time of each fall, and 20M/s would meet it only after 22 s | Three plain synced writers held 612 MB/s for 30 s on a VM of that kind, though on another host |
| Deleting segments, on ext4 with `discard` | A batch stays for 25 s. We had taken that to clear deletion, but the calm's 20 s count too, so it begins 5 s into the storm. On the shared VM at 60M/s, syncs went from about 20 ms to 40 to 90, just 25 s after the storm began | What is deleted by then is the calm's, and only a fifth as much. Three runs at 30M/s on the shared VM had no lasting fall |

If it is deletion, the cure is to reuse segments' files. If it is the burst, a record would have to take 4.7 bytes, and its columns are already packed to their ranges. Neither was built. [Later runs showed that it is the disk](lasting-storm.md).

## What is left

- **30M/s has not passed on a disk.** On the shared VM the best of three runs held it with nearly 2 of the 8 cores idle, and missed only at its onset and in its cold start, with a worst 5 s of 367 ms. The others had 1,247 and, under a profiler, 5,727. At the onset the compilers take a core, and second workers begin cold.
- **Full cores still rerun** 1.3 to 1.6M rows a second, or 6% of what they fold.
- **A busy worker can stay alone.** On full cores it gets about 0.65 of a core, credit lets in no more than that, and a second is called only at 0.7. So 25M/s got in while a tenth of the cores was idle.
- **Credit can hold a node well under its capacity,** where ticks are slow. [A change for that](credit-by-its-own-queues.md) was not kept.
