# Tests only for the leaves that rows visit

## Problem

[The flat index](flat-index.md) gave every leaf a copy of its tests, at 24 bytes each, whether or not a row would come. It took up to three times the memory of 0.3.0's, in each of a node's
six workers, and 159,000 near misses doubled what a row of `fleet` cost. Visiting leaves was also 30 to 60% of most mixes' folds, although a row visits only 1 to 3 leaves and takes 5 to 35 tests.

## Options

| Design | Verdict |
|---|---|
| Leave a grid's inner stretches for rows to split | Kept. By itself it took `fleet` with near misses from 294 to 193 MB |
| A test in 8 bytes, with codes of 24 bits | Not built. Two million ids would share codes sixteen at a time |
| Four tests in two words, each leaf with its own scale | Not built. Leaves have two or three tests on a dimension, so it would save a third of the bytes at best |
| Codes that span the filters' bounds, or the rows' values | Not built. One absurd bound or value would spoil them for everyone |
| **A test in 12 bytes, with codes that are floats around a pivot, made at a leaf's first visit** | Chosen |

A booklet also holds what a row becomes when it passes: a template and slot, or a residual's constants. That saves one to three lookups for a match, and costs a list of each term's mentions, by which a dropped filter is struck out.

## Measured

On a busy VM, where one build differs by half between two cores. So each pair shared one core at the same time, or is marked as separate runs. Times are ns a record for the fold.

| | Before | After |
|---|---|---|
| `drawn` | 545 | 458 |
| `payments` | 800 | 657 |
| `process` | 367 | 356 |
| `fleet`, and with near misses, in separate runs | 369, 636 | 339, 509 |
| A worker that has had no rows, MB: `fleet`, and with near misses | 52, 294 | 30, 160 |
| `MatchBenchmark distances`: ns a row, and MB | 1,991, 134 | 1,058, 98 |
| `MatchBenchmark half-planes` | 804, 30 | 792, 68 |

**Where rows visit every leaf and most entries have no test, it takes more memory than before**, as the last row shows: an entry is then 24 bytes for 8. Outcomes of four bytes that name the term would halve that,
and bring back lookups that were 3 to 7% of a fold.

## Wrong guesses

- We took the visits to be cache misses, and expected a third of the bytes to save a quarter of the fold. It saved 3 to 18%. A visit still costs about 28 ns, probably in two or three mispredicted loops, and a test about 3.
- Rounded codes alone made `payments` test whole boxes for a seventh of its time, since a range of ids ends exactly on an id. A narrow cell now uses the keys' low bits, which are exact there.
- A slip made every pivot zero, and `process` cost half as much again. A first block unlike the later ones would have done the same, so pivots are now replaced once codes have failed often enough.
- A maximum without a branch was slower: the rows of a hot group wait for each other.
- Neither the JVM's usual inlining limits nor turning off loop unrolling made a fold faster.

## Texts

The pool had one place for each text, so 80,000 texts in 131,072 places kept pushing each other out. With eight places in a bucket, and one in eight newcomers taken in once it is full, searches of the trie fell from 18% of `web` to 3%.
Together with booklets, `web` went from 557 to 476 ns and `topics` from 672 to 521, side by side on two cores. What is left of `web` is a miss in the pool, one in its ring, and two for each dimension that reads the text.
