# The engine's speed on one thread

## Problem

The target is 15M storm records/s on one thread, with no other workload over five times as costly. **Neither is met.** The current
figures are in [docs/engine-performance.md](../docs/engine-performance.md).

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

## The first figures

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

## Second pass: the burst at each second

On a real node, results waited for finishing, merging and closing. All three were cache misses. A small test gave this VM's prices for
a line: 200 ns if one load waits for another, 25 to 30 ns if they overlap, and 2 to 8 ns in sequence. So order is worth as much again
as overlap.

These are `storm-2M` as three partials with 200 ms epochs, in ms at a whole second. Each row is one run, with the first version
running beside it on the next core. The first row used the parallel collector, and the others G1.

| Change, each on top of the last | Finish + merge + close | First version beside it | Kept |
|---|---|---|---|
| Dense keys found by subtraction and kept in order; closes fetched in runs | 4.3 + 24 + 44 | 6.4 + 31 + 41 | yes |
| Older panes merged during the three epochs before a close | 4.6 + 26 + 38 | 7.0 + 33 + 45 | replaced |
| States merged, written and finished a column at a time | 4.8 + 30 + 34 | 8.9 + 36 + 57 | yes |
| A flat table of tallies for folds without keys | 4.3 + 20 + 35 | 8.1 + 38 + 47 | yes |

Fetching closes in runs was expected to be the large gain, and alone it gave none. Holding partials back, to merge them fold by fold,
was not built: it moves work to after the last partial's arrival.

One-second epochs then made every partial begin a pane, and left no earlier epoch to prepare in. `WindowShard.prepare` now stores the
old pane and merges the older ones in the middle of the second. Merging went from 27 and 31 ms to 20 and 21, and closing from 30 and 34
to 19, for about 5 ns more a record in windows. With those epochs, and the cores swapped between runs:

| | First version | Now |
|---|---|---|
| The whole burst, ms | 93, 110, 128 | 43, 46, 58 |
| Folding at 2M/s, ns a record | 103, 121, 162 | 68, 80, 90 |
| `storm-15M`, records/s | 10.9M, 13.2M, 14.4M | 12.5M, 12.8M, 15.9M |

So folding gained with cold caches, and little if anything with warm ones. Three later runs at a higher load gave 11.1M to 13.5M.

What stops 15M is about five separate matches for each record, each a few short passes. Timing could not tell these changes from
noise, so they were judged by profile samples in one pair of runs.

| Tried | Samples before, after | Kept |
|---|---|---|
| Lookup and selection in one loop | 1,103, 1,227 | no |
| A ladder's bounds in an array of their own | 473, 581 | no |
| Two subtractions in place of the second TwoSum | 1,546, 1,356 | yes |

## Second pass: other workloads

`FieldWorkloads` showed filters that cost a test for each query and row. The figures are ns a record at the usual size, in short single
runs. Those before had 200 ms epochs.

| Workload | Change | Before | After, two runs |
|---|---|---|---|
| `fraud` | A range of text is looked up by its prefix. What has no index is tested a column at a time, behind a shared condition | 10,899 | 385, 516 |
| `fleet` | One of two ranges becomes cells of a grid | 2,045 | 322, 326 |
| `quiet` | Both of those, and constants are worked out | over 100 s for 2M records | 225, 343 |
| `web` | Each distinct text is searched once in a block | 1,023 | 832, 702 |
| `plant` | NULLs spread in two loops when decoding. Not kept | 1,653, 2,028 | 1,539, 1,996 |

The profiles of `web` and `plant` are now flat. For `web` the next step would be to carry a block's dictionary codes into lookups, in
place of strings.

## Third pass: thresholds on another column

The index of this pass and the one before has since been replaced: see [matching](matching.md).

`fraud` still grew with its queries: rules such as `amount > usual * 8` took a pass each, and were 55% of the profile at ten times the size.

Looking up `amount / usual` was rejected on paper, since it rounds differently and changes sign with `usual`. But for one row, the rule's
answer changes at most once as its constant grows. So rules of one shape are sorted by their constants, and only rows that pass for the
lowest or the highest go on, to each half in turn (`Screen`). A fault in that test turns the screen off for the block, so that each query
still counts its own.

| ns a record, single runs at a load average of 20 to 30 | 500 rules | 5,000 rules |
|---|---|---|
| Before | 457 | 1,734 |
| Screened, and text compared with `equals` | 311 | 304 |

What keeps the others over five times the storm, from profiles at the usual size:

| Workload | The largest shares |
|---|---|
| `web` | Hashing and comparing texts for lookups 20%, searching them 12%, finding groups 7% |
| `fleet` | Walking the tree of ranges 41%, all mispredicted branches; gathering the other range's operands 17% |
| `market` | Finding groups 23%, text lookups 10%, ranges 18%. At ten times the size its 200,000 groups miss the cache |
| `billing` | Cache misses on 300,000 scattered keys 32% |
| `plant` | Decoding 61 columns with NULLs 19%, then a few percent each for many short passes |

The storm shares one lookup and one sum among ten matches. These have about one match for each record, so decoding and each distinct
filter are spread over nothing.

## Against 0.3.0

The two engines took turns on one core of a busy 32-core VM, at seed 7 and 2M records a second.

| Workload | Matches a record | ns a record | Of that, up to the partial | ns in 0.3.0 |
|---|---|---|---|---|
| `storm-15M` | 10.1 | 94 | 89 | 103 |
| `usage` | 4.9 | 167 | 129 | 239 |
| `assets` | 2.0 | 243 | 141 | 262 |
| `latency` | 16.2 | 267 | 243 | 389 |
| `fleet` | 2.3 | 341 | 317 | 418 |
| `ticks` | 4.2 | 389 | 350 | 565 |
| `web` | 2.1 | 406 | 379 | 935 |
| `process` | 3.9 | 517 | 416 | 800 |
| `payments` | 5.7 | 533 | 504 | 720 |
| `drawn` | 3.7 | 687 | 623 | 1,073 |
| `topics` | 3.4 | 719 | 681 | 933 |
