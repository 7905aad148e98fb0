# Panes by tiles of 64 groups, packed

## Problem

With many groups times many panes, window state was large and slow to slide. Each group had its own queue of panes, at 53 bytes a pane
for a sum, so 2M meters by 60 panes took 3.9 GB in one array. A slide touched three or four cold lines for each group. One new key
made a fold sort all its groups and copy its whole history. Long keys were an object each, hashed a byte at a time.

## Options

Only the last was built. The others' figures are estimates.

| Option | Why not |
|---|---|
| Subtract the pane that leaves. Exact sums allow it | MIN, MAX, FIRST and LAST need a second mechanism, and each size of window needs running state |
| The same queues, as a linked log in order of time | Sequential, but still 32 bytes a pane |
| Panes that never change, with totals of 8 and of 64 | No pause at a flip, but about ten merges a slide and not four |
| Two stacks of whole panes | A suffix has the union of its panes' groups, so sparse data grows by the number of panes |
| Path compression with one reach for a tile | Groups that a pane lacks never get its shortcut, so irregular data walks the whole back |
| **Two stacks for each tile, with a bit for each group that has a cell** | Chosen |

A flipped pane holds suffixes only for its own groups. A read takes each group's first cell by masks, 64 groups at a step, so it keeps nothing
for a query and sparse data stays sparse. A second size of window turns segments into the panes of an upper stack. Tiles start with
segments of different lengths, so a sixtieth of them flip at each slide, and not all at once.

Cells are packed word by word, as XOR with the tile's first cell, without the bytes that are zero in all. That needs no code for any one
aggregate. A checkpoint copies those bytes. Groups keep their numbers while they have history, and their order by key is a permutation into which
only new keys are merged. Dropping dead groups, slicing by key and reading release 0.1.0's checkpoints all go through one form: each group's suffixes.

Entries that name a query which started inside the epoch now wait for its end, so that the history only ever sees rows in order.

## Figures

`EngineBenchmark -Dpartials=3`, one run each on a quiet 4-core VM, before and after. Times are ns of CPU a record, and the close is ms for all 8 shards.

| Workload | State, MB | Merging | Sliding and closing | The close |
|---|---|---|---|---|
| `meters-sum` | 3,866 to 1,266 | 43 to 58 | 448 to 101 | 298 to 68 |
| `rows-avg` | 430 to 117 | 22 to 14 | 57 to 17 | 52 to 11 |
| `rows-extremes` | 430 to 128 | 16 to 13 | 37 to 18 | 23 to 11 |
| `rows-stddev` | 782 to 270 | 24 to 20 | 120 to 28 | 137 to 16 |
| `rows-text` | 708 to 172 | 58 to 27 | 55 to 19 | 40 to 15 |
| `slow-slide` | 448 to 271 | 324 to 94 | 18 to 15 | |
| `three-sizes` | 628 to 285 | 23 to 16 | 150 to 65 | 144 to 30 |
| `agg-distinct` | 275 to 61 | 96 to 72 | 220 to 126 | 77 to 94 |
| `storm-2M`, median of three | 87 to 52 | 15 to 13 | 24 to 23 | 19 to 14 |

Two got worse. `meters-sum` merges more slowly, and its groups are no longer renumbered in order of key. Walking sorted partials along the permutation,
in place of hashing, did not help (69 ns against 64), and was taken out.
`agg-distinct` closes more slowly, probably because it too reads its groups through the permutation. It was not profiled.

A variance took big integers for every row. It is now worked to about 106 bits with a bound on the error, and takes the exact way only if two doubles
lie within that bound.

## Wrong guesses

- We took merging for the worst cost of text keys. The fold was five times worse: 600 ns a record in a map of strings and along chains of
  groups. Numbering texts in one array alone gained nothing that a busy machine could show. With a counting sort in place of the chains, and
  both ends of each key fetched early, folding went from 448 to 316 ns, and finishing a partial from 102 to 27 ms.
- The storm gains least. Most of its folds have one group, so there is nothing to pack, and a window still costs about 500 ns, mostly in reaching it.
  Closing the keyless folds of one shape as one vector was not tried [until later](flat-windows.md).

Besides the kept folders, 180 random checkpoints in the old format were restored once by both versions of the code, and gave the same 56,283 windows.
