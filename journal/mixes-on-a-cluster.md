# Where the mixes spend a cluster's cores

**The problem.** `utility` and `services` were to hold 2M records a second on three nodes and 8 cores, and `varied` 1.5M. **None does.** This entry has the profiles, what was mended, and what is left.

## The cores

These are single runs with a calm of 20 s, on a 32-core EPYC VM that ran two clusters side by side. Each cell is the calm, and then the storm. `services` had all the changes below, and the other two lacked the pools, the drill and the turns.

| Cores | `utility`, 1M/s | `services`, 1M/s | `varied`, 600,000/s |
|---|---|---|---|
| Folding | 1.6; 3.5 | 2.9; 3.6 | 1.3; 1.7 |
| Windows | 0.7; 0.8 | 0.4; 0.5 | 1.3; 1.3 |
| Requests, batches, ticks and peers | 1.8; 1.5 | 1.5; 1.6 | 1.6; 1.9 |
| Delivery | 0.4; 0.3 | 0.3; 0.3 | 0.7; 0.7 |
| Compilers | 1.6; 0.5 | 1.4; 0.5 | 1.4; 0.4 |
| Collector | 0.5; 0.6 | 0.5; 0.7 | 0.4; 0.3 |

So under half of the cores are left for folding, and a record would have to cost under 1.8 µs. It costs 3 to 4 in a storm, and 7 to 14 in a calm. **The calm is the harder part.** Its rows come from every site, so its texts are new
and its folds are not in the cache, and each small block still pays for some 550 templates. Its code is cold too. A cluster that falls behind there sends its producers' backlog as small requests, and is slow to recover.

No run passed the verdict, and none that reached its check had a wrong or missing window. These are the p99 of the worst 5 s, in ms, at seed 7.

| Mix and rate | The calm | The storm | The host |
|---|---|---|---|
| `varied`, 600,000/s | 4,735 | 311 | Quiet |
| `varied`, 1.2M/s | | It took the rate, and was stopped before its check | Some time stolen |
| `utility`, 1M/s | 10,943 | 8,383, while it caught up | Quiet |
| `services`, 1M/s | 6,591 | 11,135 | Quiet |
| `utility`, 300,000/s, with all the changes | 12,927 | 13,375. It took the rate | A load average of 120, and a cold driver |

In four rounds of six the host stole time, and most clusters then fell 10 to 30 s behind. The two worst rounds were both of the build with all the changes, and its `utility` and `varied` did far worse in them. The stolen time was three times as much or more there, so no clean pair shows what the drill and the turns do to those two mixes.

## What was changed

Figures are one thread's CPU time for 40,000 queries, with old and new side by side on a VM whose load average was 50 to 90. One build against itself differed by 2%, and between runs by 15%.

| Change | By itself |
|---|---|
| Memos of texts get room by the heap. In 16 MB, only eight expressions could be remembered, and five of `services` were worked out for every row. With it came patterns of up to 64 places in one word, and one pass for inner parts | The storm of `services`: 6,348 to 3,915 ns a record. The three were not timed apart. A profile gives the memos about three quarters of the gain |
| A pool of texts for each column. 400,000 messages had pushed out 80,000 hosts | The calm of `services`: 9,264 to 6,903 ns |
| Both, on other rows | `services` at seed 8: 5,620 to 3,847 ns. `web`: 603 to 564. `topics`: 742 to 766 |
| `id::VARCHAR = '17'` compares the integer | It had been 130 of the 3,600 ns of `utility` |
| A review that would move few folds keeps its sweep, and a query that came and went brings on no review | A later review of `varied`: 121 to 39 ms |
| Queries that differ in a bound of `HAVING` share one sort of their window | 10,000 of them on 10,000 groups: 55,700 and 116,500 ns a record in the shards, to 119 and 365 |
| A bound in `FILTER` is worked out first, as `230 * 0.9` | 1,000 on the same rows: 25,416 to 223 ns |
| The warm-up's drill has 600 rules from all of the language, with NULLs | The first tick of `utility`: 246 to 138 ms, and of `varied`: 323 to 244. The first second: a fifth to a quarter less. It costs about 7 s more of compiling |
| Workers learn a burst of queries in turn. Twelve graphs had each taken 3 to 4 s, all at once, and the first rows waited for the slowest | The first second of `services`: about 4,900 to 930 ms. That is one run of each, the first on a noisier host, and the second had the drill and the pools too |

## What did not help

- **Searching the trie for 128 places at once** (`experiments/lock-step-parts.patch`): 9,327 ns against 9,098. I took the search for cache misses. It is 60 dependent steps for a record, and their instructions are the cost.
- **Room for texts in equal parts** for all workers filled three quarters of the folds' share, which would have slowed every fork. The first worker now has a quarter, and each later one half as much. A quarter is also where a node stops being a shadow.

## The calm

These runs asked whether the drill and the turns pay, and why the calm fails. Each is a single run of three nodes on 8 cores of a VM whose other cores were overloaded, with a calm of 10 s at 40,000 records a second. No window was wrong or missing.
*Stolen* is the time that all the VM's cores waited for the host during the run. *Wait* is `experiments/idle-workers-wait.patch`, and the `varied` runs had an earlier and stricter form of it.

| Mix | Workers learn | The drill | The calm's worst 5 s, ms | The first fold, ms | Compilers; folding; collector, cores | Stolen, s |
|---|---|---|---|---|---|---|
| `varied` | In turn | Broad | 2,943 | Not noted | 1.88; 1.43; 0.48 | 11 |
| `varied` | Wait | Broad | 1,895 | 831 | 1.58; 1.25; 0.35 | 1 |
| `varied` | Wait | Narrow | 2,031 | 1,186 | 1.75; 1.19; 0.35 | 0 |
| `utility` | In turn | Broad | 3,871 | 1,494 | 2.33; 2.00; 0.38 | 1 |
| `utility` | Wait | Broad | 22,911 | 1,225 | 2.44; 1.97; 0.69 | 1 |
| `utility` | Wait | Narrow | 22,783 | 843 | 2.47; 1.66; 0.35 | 75 |
| `utility` | All at once | Narrow | 21,887 | 1,900 | 2.63; 1.59; 0.50 | 11 |

**The drill and the turns stay.** Taking either back made no run better, and the broad drill left the compilers no more to do in the calm. That is weak evidence, and it does not prove that they pay.

**The patch was not kept.** In a profile of `varied`, workers that nobody needed took 5% of all CPU in the first 20 s, by learning queries, and their graphs lengthened the collector's pauses. But no delay clearly gained, and folding took no less in `new-shape`.

| At 5M/s | As it is | With the patch |
|---|---|---|
| `new-shape`: added to the others' p99, where 50 ms is allowed | 197 ms, with 7 s stolen | 300 ms, with 44 s |
| `query-burst`: the worst 5 s | 779 ms, with 13 s | 683 ms, with 25 s |

**No rate has passed with 40,000 such queries on 8 cores.** Three things fail the calm, and none follows the rate.

- The fixed cost is about 6 cores. In a profile at 80,000 records a second, sweeping and writing partials took 12% of all CPU, merging 10%, closing 8%, the loop 24% and HTTP 20%. Each of those is flat. Cold code adds up to 2.5 cores of compilers.
- The first rows wait for the index. In `varied`, the first review of the sweep is 35% of that work, and indexing folds that are about to leave the index is 28%. Both need rows, so neither can be done beforehand. I did not try made-up rows.
- Credit multiplies that stall. It is halved for each 200 ms by which the shards are late, though fewer rows do not relieve a fixed cost. On a quiet machine, `varied` stayed 2 to 7 s late for all of a calm of 80,000 records a second,
  and then took 400,000 with a p99 near 300 ms. This cause is by reading, and was not changed.

The three runs of `utility` near 22 s began alike. A shard was 2.5 to 4.5 s late in the first second though no partial was, and almost no record got in for 5 s. The figure is probably the longest hold of the watermark, and not a queue. What the shard waited for was not found.

With 10,000 queries of `varied` at 1M/s, one run on that VM failed too, with 1,119 ms in the calm and 979 in the storm. One with 5,000 fell far behind as other work took its cores, and was cut short.
**On a quiet machine, one run with 10,000 passed the whole verdict,** with 255 ms in the calm and 140 in the storm, on 5.1 cores.

## What is left

- The first block of a new index costs 120 to 250 ms even in compiled code: splitting leaves, reviewing checks, and trying plans for a sweep. No part is over a quarter. A cold node took 1.4 s over it.
- In one run a request waited 1,019 ms for credit in a second whose folds took 48. The likely cause is that a block's fixed cost is counted against its rows. That was not traced.
- The profile of `utility` is flat. A row has 40 keys, 25 routes, 9 leaves and 6 residuals, since each spelling of its site is a dimension, and measured time has an index of its own.
- Windows have no rings. Alarms that share rows, a pattern in `FILTER`, a percentile beside a `FILTER`, and `INCREASE` under a `WHERE` on another column are still cliffs.
