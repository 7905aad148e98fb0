# A flat index, built as filters come

## Problem

[The tree](matching.md) was built only by rows, so the first block after 40,000 filters took up to a second. Once built, binary searches among cuts and in checklists were
15 to 43% of most mixes' folds, and every node was an array of its own. Each new text in a filter also emptied the memory of what rows' texts had matched.

## What changed

- All nodes lie in one array, and a link says whether it leads to a leaf.
- Cuts are evenly spaced, so a row finds its stretch by a shift. Uneven data gets further levels.
- A leaf that every row visits is split once it has 32 terms, if they keep out of each other's way on some dimension. That is safe whatever the rows will be. Thresholds, which all
  overlap, still wait for rows.
- A grid is made afresh each time its terms have grown fourfold, until that would move over 16,384 of them.
- A blind split looks the storm's alerts up by feeder, where rows would have chosen one cut on the voltage. So a node at the top keeps the bounds that all its terms share, and tests
  one first if it stops nearly all rows.
- Terms for wild rows have a root of their own. Each set of columns with arithmetic used to get a cut, and a subtree for every row to visit.
- A remembered list of parts is checked only against the parts that were named since.

## Where a leaf's tests are

In ns a record for the whole fold, from single runs on a busy VM, where one build differed by up to two times.

| Design | `fleet` | `payments` | `latency` |
|---|---|---|---|
| A leaf lists terms, whose tests are kept once. All candidates take one test in each round | 683 | 765 | 418 |
| The same, with fetching, testing and selecting in loops of their own | 391 | 529 | 245 |
| **Each leaf has a copy of its open tests, and a row takes them all** | 308, 463 | 517, 476 | 249, 190 |

A test in the first design was guessed at 1.5 ns and took 17, much of it a cache miss that the long loop did not overlap. In the second it took 10, and in the third about 2 while the leaves were in the cache.
The first is in `experiments/shared-range-tests.patch`.

The third is about as quick as the checklists were, needs no building at a row's first visit, and **takes up to three times their memory**: 138 MB against 51 for 40,000 `distances`, and 14 against 13 for `prefixes`.
With 160,000 near misses more, `distances` takes 691 MB, since terms that no row will visit now get their copies too. The array never shrinks until the tree starts again.
Leaves keep no tests past their first 1,024 entries, which with less splitting ahead took `ratios` from 62 MB to 24.

Smaller leaves did not pay. Letting a leaf have about 10, 25 or 50 tests free of charge gave `fleet` 489, 451 and 431 ns, and `drawn` 660, 625 and 606, taking turns in one JVM. It has 40.

## The first rows

`MatchBenchmark`, old and new side by side, over the first 600,000 rows:

| Workload | Worst block, ms | Mean, ns a row | Adding a filter, µs |
|---|---|---|---|
| `boxes` | 345, 22 | 3,896, 1,563 | 11, 35 |
| `distances` | 178, 28 | 3,640, 1,955 | 23, 35 |
| `lists` | 66, 2 | 768, 741 | 12, 14 |
| `cubes` | 254, 330 | 7,025, 3,360 | 24, 27 |
| `wide` | 293, 332 | 3,673, 3,546 | 2, 3 |

Later rows cost the same as before, within the noise. So the slowest rows of that benchmark are **not** much cheaper.

## Near misses

With 159,000 of them, `payments` went from 485 to 517 ns a record, but **`fleet` went from 323 to 641**. The old tree went from 344 to 405.
Its near misses lie among the real boxes. The stretches of the top grid are then split ahead too, later terms have too few copies left and go to rests, and a row visits 2.2 leaves for 1.0.

Leaving a grid's inner stretches for rows to split gave 364 and 567. It went into the product with [booklets](booklets.md). Allowing a term 8 copies for 48 changed nothing.
