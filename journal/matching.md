# Matching: a tree that rows split

## Problem

The first index was built for the storm, whose filters are `column = constant`. It had a *route* for each combination of equalities,
with one range, read 24 characters of a text, and tested arithmetic query by query. On three nodes the `topics` mix was accepted at about
700 records a second and `fleet` at 8,000. Each CREATE or DROP of a threshold sorted its whole bucket again.

The `process` mix also found a wrong answer in it. In `a / b BETWEEN 1 AND 2` the second bound was refused as an index, since the first
might be its guard, and was then removed from the residual with the first. A replay now gives the right answer. Code that replayed
the old rows with the old fault was written, and taken out again: it kept a wrong result, and could not copy what an OR made of it.

## Options

Only the last was built. The others fell on paper.

| Design | Why not |
|---|---|
| An index for each shape: interval tree, R-tree, a case for circles and one for deviations | The next shape is always missing. A route for each set of columns costs a pass each, and 60 columns have 1,770 pairs |
| A decision tree built in advance from the filters | It spends its depth and memory on near misses that no row visits, cannot know what is selective, and must be rebuilt |
| Ranks for texts, to make them numbers | Each CREATE can renumber them |
| A library's R-tree or Aho-Corasick automaton | The first knows only boxes in two dimensions, and the second is built once |
| **One tree, split by the rows that use it** | |

A leaf counts the tests that rows waste in it, and is split when they have paid for a split. The rows that are in it then choose the
dimension. So selectivity is real, a region that rows stay away from stays one list, and building never costs much more than not building
would have. CREATE walks down the tree, and DROP marks a term dead.

Arithmetic needs no cases. Interval arithmetic over a cell says *never*, *always*, *one fault* or *maybe*. Rounding keeps order, so the
evaluator's own operation on the ends is an exact bound. A term leaves a cell only if it can neither pass nor fault there, so counts of faults do not depend on
the tree's shape, which differs between nodes. They needed a rule of their own: conditions that cannot fault go first.

Greedy cuts do not work for formulas. In a cell that is open on any side, every sum may overflow, so no single cut gains anything. The
cell is first fenced in around the rows, and then halved.

One-column equalities and threshold ladders keep a short way of their own (`KeyRoute`), since the tree would add an entry, a target and a sort by
template to each of the storm's matches.

## Measured

`MatchBenchmark` with 40,000 filters, in ns a row. These are single runs on four cores of a machine with a load average over 20, so only
differences of two times or more mean anything.

| Step | `boxes` | `lists` | `kinds` | `prefixes` | `wide` |
|---|---|---|---|---|---|
| Each open entry tested in its term's own box | 2,336 | 2,374 | 631 | 716 | 2,437 |
| Simple bounds in one array, without branches; a higher price for a split | 1,537, 1,972 | 1,179, 1,562 | 1,200 | 871 | 4,919 |
| A sieve in each leaf; the trie in one array | 568 | 438 | 490 | 532 | 8,756 |
| Every test is waste where rows come as a vector | | | | | 2,560 |

The wrong guess was that mispredicted branches made a test slow. Without any, a test still took about 30 ns: a hundred instructions, and
a cache miss on a table of 3 MB. What worked was to keep each leaf's bounds beside it as 7-bit codes, eight to a long. In `boxes`, the exact tests for a
row fell from 39 to 0.5, and leaves could be larger, so the splits in the first 2.4M rows fell from 10,700 to 2,200.

The first trie kept its edges in a hash table and checked each part against its string: about ten cache misses a search. With near
misses `prefixes` went from 831 to 2,670 ns. A cache of recent texts' results took a fifth of the time in `text-ranges`, where texts
seldom repeat, so repeats are now found within a block only.

## Second pass: profiles from a running cluster

The mixes held 300 ms at only 62,000 to 1M records a second, though the engine alone took 0.4 to 2 µs a record. Profiles of nodes, and counts of a row's steps, showed why.

| Found | Change |
|---|---|
| Each lane had an index, so a row's texts were searched and its tree walked up to three times | One index for a stream's lanes. A rerun of one lane now matches for all, and drops the rest |
| A cold tree evaluated thousands of formulas for a row. That is counted as work, so ordinary queries could be forked off, and the cluster fell to 25,000 records a second | [Hulls](#hulls) |
| Binary cuts took about 17 steps, so leaves were kept large, and each visit paid 50 to 100 ns to find the sieve's codes | A node has up to 255 cuts, as many as at most triple its terms. A leaf's `Checklist` has exact tests, so the sieve and its second stage are gone |
| The first query with a formula got a dimension of its own, which cost every row an evaluation and a step or two | An expression with literals must be asked for 32 times |
| `a > 1 OR b IS NULL OR c > 2` was three terms, and repeats cost 90 ns a record to drop | Up to four alternatives each exclude those before them |
| A text was decoded, hashed and searched in every block | [Tags](#tags) |

### Hulls

A circle lies in a square, and a deviation in a range. With that box a formula is indexed like any range.

| Option | Verdict |
|---|---|
| Solve each formula exactly, with outward rounding | A second arithmetic to get right |
| Bisect the 64-bit keys with the interval arithmetic that we had | Sound, but about 250 judgements a query |
| **Guess by solving roughly, and prove the guess with that arithmetic** | Chosen. A wrong guess costs speed alone. On one dimension a few more judgements find the very key, and the formula goes |

Faults must be counted for every row, and `(x - a) * (x - a)` overflows far outside the circle. So the box is for tame rows, and a second term takes the wild ones.
Testing wild rows against every filter was rejected on paper, since a quotient is wild whenever its divisor is zero.

`a > c * b` has no box. Its quotient has, and that is one dimension for all factors. This bound rests on an argument about rounding, and not on the interval arithmetic.

One mistake reached a cluster. The tame side of the cut still held NULL, so the same cut was made again without end, and `process` took 130 µs a record. Every answer was right, so no
test saw it. The test of real uses now bounds the tree's depth.

### Tags

The decoder keeps a pool of recent texts, and gives each a number that is never used again. A dimension remembers its key or parts by that number, and a table of groups its own.
The first version gained nothing on `web`: each entry waited for three cache misses in turn, 227 ns a record in all. In runs of 64 that is 89. Lists of parts as arrays of their
own made the collector scan cards, so they lie in one array.

The pool first kept the strings themselves. Each new one was a store into an old array, and then outlived a collection: on `topics` and `usage` a node's collector took
250 ms of CPU a second, most of it scanning cards. Now the pool keeps only bytes, in a ring, and every block gets new strings in a new array. On another machine, `topics` then took 30 to 150.
With 131,072 places for 32,768, the folds of `web`, `topics` and one `drawn` took 19 to 28% less, in one run each on a busy machine. But every fork has a pool too, so it has 65,536, which take the 9 MB that the strings did.

A text that is new still costs about 1 µs, nearly all in cache misses down the trie. In the mixes a fifth of the rows are such. Walking many texts down it together was not tried.

### Pages

The first checklist ran through every test, at 24 bytes each. That was quick for hot sites, but where rows spread over all the filters `boxes` and `lists` took 1.4 and 2.3 times as long as with the
sieve. Now a leaf searches each dimension once for 64 entries, and ANDs their bits, so a leaf can be several times larger for the same cost. Side by side on one 32-core VM, in ns a row:

| Checklist | `boxes` | `lists` | `circles` | `wide` | `fleet` | With near misses | `process` |
|---|---|---|---|---|---|---|---|
| Every test | 1,407 | 743 | 2,141 | 4,131 | 535 | 624 | 786 |
| Pages, with 100 ns a leaf free of charge | 931 | 369 | 1,764 | 3,826 | 580 | 538 | 851 |
| Pages, with 60 | 735 | 350 | 1,506 | 3,563 | 611 | 647 | 902 |

We took 80. The mixes gained nothing, since the searches cost what the levels above them had. Leaving a page at the first dimension that passes nobody, and fetching
32 leaves' pages ahead, each changed `drawn` by less than the noise of 10%, and were left out.

### Workers that all start cold

Each folding thread builds its own tree, and its first batch takes 100 ms or more. That cost looked like load, so every node called on all four of its workers, and twelve trees were built at once.
With two workers at most, the worst 5 s of `process`'s calm fell from 1,991 to 627 ms, and the storm did not change. So workers now join one at a time, each after the last has finished a job.
One tree for all of a node's workers would save more, but the tree changes as rows pass through it. Rehearsing batches on idle workers was not built.

## What still falls short

The aim is 2M records a second for every mix, on three nodes that share 8 cores. [The manual](../docs/engine-performance.md) has the rates. This is where the cores go at that rate, in
single profiled runs, for all three nodes together:

| Mix | Fold | Windows | HTTP | Loops | Disk | Collector | Compiler | Worst 5 s, ms |
|---|---|---|---|---|---|---|---|---|
| `topics` | 1.7 | 0.7 | 1.2 | 0.9 | 0.25 | 0.2 | 0.2 | 170 |
| `process` | 2.0 | 1.2 | 1.2 | 0.9 | 0.2 | 0.2 | 0.3 | 170 |
| `assets` | 1.2 | 1.4 | 1.3 | 1.0 | 0.2 | 0.2 | 0.4 | 197 |
| `usage` | 1.1 | 1.3 | 1.1 | 0.6 | 0.3 | 0.35 | 0.2 | 291 |
| `web` | 2.5 | 0.6 | 1.2 | 1.0 | 0.35 | 0.2 | 0.35 | 1,423 |
| `ticks` | 1.3 | 0.6 | 1.5 | 1.1 | 0.3 | 0.2 | 0.5 | 2,511 |
| `drawn` 468946 | 3.3 | 1.1 | 1.0 | 0.9 | 0.2 | 0.4 | 0.4 | 7,199 |

About 3 cores go on requests, results, the log and the runtime, whatever the queries are. So a mix holds if folding takes under about 1 µs a record.

- **`web`** is just over that. It fell behind as the storm began, and was back under 220 ms after four seconds. Nearly half of its fold is texts, in three tries and a `LOWER`.
- **`drawn`** has many shapes over many columns, so a row visits 3 to 6 leaves and makes 5 to 18 searches there. Of 3.2 cores in its fold, 0.9 delivered and added up the matches, 0.5 were checklists,
  0.6 searched texts and 0.2 decoded. Nothing else was over a tenth. Seeds take 0.9 to 2.8 µs a record on the engine alone, so most cannot reach 2M/s.
- **`ticks`** had cores to spare, and its acks fell behind with its results. Its hot producers send 640 requests a second each, and may have 64 unanswered, so any ack over 100 ms holds one up. We take that to be
  the limit, and did not prove it. An earlier run of another seed had 467 ms.
- **Filters on any two of 60 columns** (`wide`) cost about 4 µs a row, since a row must visit a leaf for most columns.

Not tried: walking many new texts down a trie together, one tree for all of a node's workers, and closing the windows of folds without keys as vectors.

## LIKE

Greedy matching with one retry point is quadratic: 30,000 symbols against 12 MB took minutes. Automata do not handle `_` in linear time,
and a bit-parallel search would still take 470 words for each character. So a segment is sought place by place until the near misses have cost 16
comparisons a character, and from then on by convolution with random weights, which is exact in integers and costs a logarithm.

## Checked

`PredicateIndexTest` compares rows and fault counts with each filter evaluated alone, while filters come and go. Constants and rows are drawn from the same
tenths, their neighbouring doubles, and the ends of each type. Its first run found two faults: a shift that overflowed in the words of text
outside ASCII, and that faults were traced to their rows by evaluating an AND in another way than filtering does.

Three faults were then planted, one at a time. Of 24 seeds, 10 caught a sieve that took a boundary's code as sure, 2 a sum's lower bound that was one rounding
too high, and 1 large integers whose ends were not moved outwards.

## What it cost

Beside the old index, on one machine: the storm's fold was 70 and 89 ns a record against 97 and 83, which is noise. `plant-10x` rose from 1,970 to 2,680 ns, most
likely since a split makes a whole block work out an expression that one machine's rows need. `quiet-10x` rose from 157 to 570 ns. There, everything behind a lookup of
parts was walked row by row. Kept as a vector, it takes 155 ns.
