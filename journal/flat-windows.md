# Sliding many small folds as vectors

## Problem

Merging and closing cost 2 to 5 µs for each query in a second, though most queries have one group or a few. A flat kernel slides a group in 8 ns. The profile was cache misses: a window went through some
17 objects, once when it was prepared and again when it closed. The aim was a fifth of the cost. **It was missed: the cost fell to between a half and three quarters.**

## Options

| Option | Verdict |
|---|---|
| One table for a shard, with a slot for each state of each group of each fold | Not built. From about four groups a fold's scattered slots cost as many misses as its own arrays, and shedding, slicing and accounting all need a way to move slots |
| Tiles shared by folds with equal select lists | Not built. With varied lists each tile would have one fold |
| **Tiles shared by kind of state and grid, for folds with no keys** | Chosen. A tile is an ordinary `SlidingGroups` whose groups are other folds' states, so there is still one way to slide |

A tile's panes are cut for every owner's windows. A query's own start matters only if its fold has earlier rows, so thousands of queries that were registered at different ticks still read one total.
A slot that is given back keeps its rows until it is needed again. Texts get tiles of their own, so that whoever has long ones is the one that is shed. A checkpoint has each tile once, and a fold names its slots.
An older checkpoint's folds are turned into slots through their suffixes.

Folds with keys keep their own groups. Their panes are now two rings in one array, which a slide never moves. One of up to 32 groups is not prepared, and does all its work in the visit that closes it.
All queries make their rows in one set of vectors, and the numbers in HAVING are columns, so queries that differ only in those share a projection.

## Figures

Partials from `EngineBenchmark` were recorded once, with three for each epoch, and replayed through the shards of both versions side by side. Every block of results had the same checksum in both.
The mixes ran at 1M records a second with seed 7, and the storm at 2M. The machine was busy, and each figure is ms of CPU for a second of all shards' merging, preparing and closing, over two or three runs.

| Workload | Before | After | Of that, alerts and alarms | State, MB |
|---|---|---|---|---|
| storm | 108 to 130 | 51 to 72 | 4; 5 | 49; 31 |
| `latency` | 72 to 75 | 41 to 42 | 2; 2 | 45; 14 |
| `usage` | 163 to 198 | 109 to 118 | 2; 3 | 156; 139 |
| `drawn` | 165 to 178 | 100 to 116 | 32; 28 | 113; 97 |
| `process` | 136 to 192 | 101 to 113 | 49; 60 | 37; 12 |
| `payments` | 60 to 77 | 43 to 50 | 4; 4 | 38; 18 |
| `assets`, without measured time | 101 to 121 | 66 to 91 | 88; 68 | 11; 3 |
| `varied`, both with [the new lanes](odd-slides.md) | 322 to 355 | 235 to 253 | 4; 4 | 66; 67 |
| `three-sizes` | 107 to 137 | 99 to 118 | | 209; 212 |
| `rows-text` | 94 to 99 | 75 to 96 | | 163; 166 |
| `million-groups` | 45 to 51 | 52 to 56 | | 40; 40 |

Three things got worse. On `usage` the part that results wait for rose from 50 to 66 ms, since small folds are no longer prepared. `million-groups` and the alarms of `process` are a tenth and a fifth slower, which is near the noise.
Checkpoints take about half the time where most folds have no keys, and a quarter more on `varied`. Garbage fell by up to a quarter.

The shared tiles and the single visit came together, and gave most of the gain. Merging a keyless entry by its place, without visiting its fold, then took the merging of `process` from 24 to 16 ms.

## Tried, and not kept

| Tried | Result |
|---|---|
| Hashing every key, and no walk along sorted ones | Little change on the mixes, but merging `million-groups` went from 47 to 178 ms |
| Preparing only folds of over 256 groups | No less work in all, and the close of 50 groups took twice as long |
| Gathering a fold's states side by side, for its tiles to collect once a pane (`experiments/keyless-tallies.patch`) | `varied` merged 9 to 13% faster with 12 partials an epoch, and cost 6% more in all with 3. `process` did not change |

## Wrong guesses

- We expected the misses to be nearly all of it. With fewer of them the profile is flat: parsing entries, finding keys, packing cells and writing rows each take a few percent.
- The first version forgot to reuse a closed window's totals when no rows followed. A large fold then kept four sets, and `TightWindowsTest` had nine queries stopped for five.

## What is left

- On a cluster, merging grows with the number of folding threads, since each sends its own partial to three replicas. On `varied` it was 14% of all CPU, and closing 5%.
- Rows of alarms go to the shards to be judged, although nearly all change nothing. That is over half of `process` and `assets` above.
- A pane on measured time still waits in an object of its own. On `assets` those panes were 7% of all CPU. Twins were 0.1%, with no row late.
