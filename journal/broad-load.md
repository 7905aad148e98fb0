# No forks for a load that many share

## Problem

When many ordinary queries together passed a graph's allowance, or ran in cold code, the costliest of them were split off until the rest was light. Each fork read the log again, so the load grew and the forks never caught up.
A rerun made it worse: its allowance is spread over all its rows, so an ordinary load passed it.

## Options

| Option | Verdict |
|---|---|
| Never fork for work | One costly filter would hold up every stream |
| Fork only a fold with a large share | 200 costly filters have a two-hundredth each |
| Give the batch up, and allow more if nobody stands out | Every graph would throw away a batch now and then, and results would wait for its rerun |
| **Trace a block before giving up, and go on if nobody stands out** | Chosen |

A fold stands out if it does a sixteenth of the work, or costs 40 units for each row that is read. If the others do most of the work, the debt is forgiven. Where one does stand out, the cheap ones are left out of the blame.
They still go if one batch would cost them 500 million units, since other streams wait for that batch. Each new fold also earns 25 µs that no batch is timed for, which is about what its part of the index takes to build.

The first version traced only once a batch was overdue. At 200 matches a row in cold code, that one more block passed the limit that holds inside a block. Tracing now begins at a quarter of the time.

## Result

`varied` with seed 7, on three nodes that share 8 cores, in one run: every result was right, but it took in only 450,000 to 520,000 of the 1M records a second. Folding took 2.6 cores and windows 1.7.
The rest of the load was held back at ingest. `FoldLimitsTest` has the cases of the rule.

## Bytes

The same load could still pass the 32 MiB of a worker's partials, and then the largest of its folds were split off, however small. Now a fold stands out only if it has a sixteenth of the bytes, or one for each row that is read.
The others get all the room that an indivisible piece may have, for a minute. A grant for one second would have cost a rerun in each, and one for good would let a later costly query grow four times as large before it left.
Past that room they are still split off, since a partial must fit in a frame. `BroadLoadTest` has both cases.
