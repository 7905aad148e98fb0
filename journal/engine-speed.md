# The engine's speed on one thread

## Problem

The target is 15M storm records/s on one thread, with no other workload over five times as costly. **The storm target is not met.**

`EngineBenchmark` runs decode, match, fold, merge and windows on one thread, with one partial an epoch and 8 shards a lane. Figures
are single runs, with JDK 17 and the parallel collector, on a shared 32-core AMD EPYC VM whose load average was 3 to 51. The same code
differed by up to 1.7 times between runs, so only large differences mean anything.

## What was tried

The storm at 10M records a second of stream time, in ns a record:

| Version | Total | Fold | Merge | Kept |
|---|---|---|---|---|
| First: a pass for each route and template, hashed groups | 135, 145 | 101, 107 | 23, 28 | |
| Threshold ladders, arrays before the group hash, merging in runs | 99 | 71 | 16 | yes |
| Those arrays in place of the hash; one bound tested before an alert's lookup | 95 | 67 | 16 | yes |
| One pass fewer from bucket to slot | 96 | 66 | 17 | no |
| The same, in blocks of 256 rows and not 2,048 | 98 | 68 | 16 | no |
| The same, in blocks of 2,048, with `-XX:+UseTransparentHugePages` | 89 | 62 | 15 | a JVM flag |

The last four rows ran side by side. Two guesses were wrong: that the short passes were the cost, and that blocks overflowed the
first cache. A third was that thresholds could each take their own match. The 396 regional queries all have different ones, so a
record matched several, and group lookup was the top of the profile at 21%. On a *ladder* a record goes only to the tightest
threshold that it passes, and groups are copied to the looser ones when the partial ends.

The profile is now flat: group lookup 13%, predicate lookup 13%, exact sums 14%, ladder search 6%.

With six partials an epoch at 2M records/s, opening each fold's entry was 8% of the profile, all cache misses on the way to its
newest query. Copying that query's id into a flat array cut folding from 200 to 161 ns a record, side by side, for 0.8 MB more graph.

## Figures

These were taken before that change and the flat layout in `shared-panes.md`. Runs after them, at a load average of 74, gave 3.3M, 3.7M
and 9.7M records/s for the three rates, and need repeating on a quiet machine.

About 0.27 s of each second goes to finishing, merging and windows at 10M records/s. That follows groups, not records, so
throughput rises with the stream's rate.

| Stream's rate | Records/s on one thread |
|---|---|
| 2M | 3.6M to 5.1M |
| 10M | 8.0M to 11.2M |
| 30M | 13.8M |

Adding the 40,000 queries takes 0.3 to 0.4 s in a new JVM, and the graph is 9.9 MB. One shard's checkpoint takes 4 to 6 ms and is
3 MB. The longest `advanceTo` of a run took 10 to 20 ms.

Other workloads, at 2M records/s, in ns a record. Each is the best second of the latest run.

| Workload | ns | Workload | ns |
|---|---|---|---|
| storm, for comparison | 220 | one hot key | 15 |
| 10,000 overlapping ranges | 216 | expression keys and arguments | 55 |
| 10,000 IN lists of 100 | 153 | text keys | 58 |
| 1,000 ORs over two columns | 144 | a million groups | 277 |
| 1,000 LIKE prefixes | 120 | 10,000 slides in a size | 43 |
| 1,000 LIKE substrings | 198 | 1,000 distinct slides | 78 |
| 3,000 residuals | 123 | an alert on every record | 53 |
| 1,000 distinct arguments | 138 | 150,000 queries that match nothing | 15 |

A Bloom filter before the hash of sparse constants cut the idle queries from 46 to 15 ns, and the substrings from 366 to 198.

## What still grows with queries

- Filters with nothing to index, such as `x <> k`, ranges of text, or a comparison of two columns, cost a test for each query and row.
- Of two ranges in one filter only one is indexed, chosen without statistics.
- A constant in an IN list costs about 100 bytes, so the 10,000 lists above take 108 MB.
