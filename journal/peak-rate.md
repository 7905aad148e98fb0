# What limits the storm's rate on 8 cores

## The problem

The target is 40M records a second under 300 ms on three nodes that share 8 cores. Release 0.1.0 had once held 20M/s on a fast machine. Later
builds did not hold it on a slower one, and we feared that they had got worse.

They had not. On a 32-core Zen 3 VM, with two storms at once on separate cores, the worst 5 s were:

| Rate | 0.1.0 | Before this work |
|---|---|---|
| 12M/s | 7,391 ms, and growing | 2,319 ms. Only the first 4 s were late |
| 18M/s | 8,383 ms, and growing | 4,959 ms. It caught up after 12 s |

So the steady state had room, and something made a busy cluster fall behind sooner than it had to. The tools were async-profiler by thread,
and a temporary line from each node every 100 ms: its credit, the wait in its line, refusals, how long requests and copies took, and its compiler's time.

## What helped

Unless stated, figures are single runs on 8-core Zen 5 VMs: three nodes on six cores, and on the other two a driver with 400 producers and 200
subscribers. The same build varied twofold in p99 from run to run.

| Finding | Change | Effect |
|---|---|---|
| On busy cores a request took 100 ms whatever the load, and credit aimed for 50. It settled below the offered rate, with cores to spare | A target of 115 ms: see [credit](credit.md) | 10M/s: 3,455 ms became 515 |
| 5 ms ticks cost more than they saved | 10 ms | 515 ms became 224, on 0.7 of a core less |
| `pwrite` took up to 1.6 of 5 cores. Each page of the kernel's cache is new memory, and a VM must first get that from its host | A sync's batches are one write, and from 256 KiB its whole blocks pass the cache by | 15M/s: a copy takes 3 ms, not 14, on 0.9 of a core less. 12M/s on another VM: 5 ms, not 20 |
| The first large request threw away compiled code all along the way in | The warm-up sends bursts of them | Not measured alone. About 20 methods are still thrown away at the onset, against 70 |
| Two of a record's six lookups were of a key that its whole block shared | One lookup for such a block | Folding alone: 60 ns became 55 |
| An epoch's last partial is small, so its range of keys was dropped as too sparse. A storm's first second then hashed every row | A range outlives one small partial | Hashing was a quarter of that second's folding, and is now a tenth or less |

**What passing the cache by costs.** A rerun, a repair or a fork that is more than 150 ms behind reads such batches from the disk. That is why shorter
runs still go through the cache: a node under about 25 MB/s, as in a large cluster, keeps its recent batches at hand. The ends of a run go through it
too, so the files' format is unchanged. With `dd`, three synced writers got 278 MB/s each through the cache, and 528 past it.

## What did not

| Tried | Result |
|---|---|
| A pool that keeps each work queue on one thread, for its caches | Folding took 1.16 cores with it and 1.17 without. Not kept |
| A second folding thread at 30 ms of backlog, not 100 | No difference beyond the noise |
| Never spilling to another node | 240 ms, against 196 and 519 with spills on that VM |
| Counting and adding in one loop | Folding alone: 69 ns against 63. The short counting loop fetches the cells many at a time |
| A conditional move in the ladder's search | The same alone, and worse in a node's profile |
| Forbidding the compiler to leave out unseen branches, so that the onset throws no code away | 16M/s on Zen 3: 2,543 ms on 7.7 cores, against 323 on 6.7. Code that is not optimised is only 2% of the onset's CPU anyway |
| A lower priority for the compilers | One run, past capacity, that showed nothing |
| A target of 160 ms for credit | The two best runs of all, 195 and 196 ms. But an overload would then sit at 300 ms |

Grouping a block's rows once by all their keys, and folding the groups, was worked through on paper. It would save under a fifth, since
the sums by meter and the ladder need every row anyway.

## What stops 40M/s

The nodes' CPU at about 22M records a second on the Zen 3 VM, in cores:

| Work | Cores | Grows with |
|---|---|---|
| Folding | 2.55 | Records. Exact sums are 0.56, finding folds 0.90, finding and filling cells 0.38, decoding 0.22, and no other part is over 0.1 |
| HTTP | 1.00 | Requests and results, mostly in system calls |
| The loops | 0.84 | Requests, ticks and results |
| Merging and closing | 0.62 | Groups |
| The log's disks and links | 0.57 | Bytes |
| Compiler and collector | 0.50 | |

About 3 cores are spent whatever the rate, on 17,000 requests and 140,000 result rows a second. Each record adds about 145 ns. So 40M/s needs nearly 9 cores
that never rest, and a delay under 300 ms needs a quarter of them idle, because all windows close at once. On 8 cores that leaves 75 ns a record,
which is less than folding alone takes beside other threads. Compression, checksums and copying together are about a tenth, so little was to be had there.
