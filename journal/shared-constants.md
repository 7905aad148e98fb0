# Aggregates that differ only in a constant

## Problem

Each shape had its own template, so 2,000 queries with `SUM(CASE WHEN kw > c ...)` were 2,000 tables and 2,000 passes over the rows. Within
one query, 200 thresholds were 200 passes. Where each query also had its own filter, a table got one or two rows a block, and its fixed cost was all there was.

## Options

| Option | Verdict |
|---|---|
| Rewrite `FILTER` as `WHERE`, for the ladders | A group that no row passes must still show, with 0, so each query needs a join of two folds. Not built |
| One wide fold for all such queries, in shards too | Changes which shard a query is in, and so stored state. Not built |
| The step between thresholds as one more group key | Several probes multiply. Not built |
| **Constants as columns of one template** | Built. A match costs the same however many shapes there are. It reuses the filters' `Residual` |
| **A cell for each step between the bounds** | Built, for ranges on one value. A row costs one search, and runs of steps are merged once a partial |

Folds with the same filter form a family, of which only the first is in the index. The others hang from it as a ladder's rungs do, which gave
starts and ends inside an epoch for nothing. A partial still has an ordinary entry for each fold, so shards and checkpoints did not change.
Runs are built shortest first from two shorter ones. That is one merge for each threshold, and a few for a `BETWEEN`, with no subtraction.

`SUM(kw * c)` cannot be `c * SUM(kw)`, since each product is rounded. It still costs a multiplication for each match.

A ladder of filters copies rows from one fold to the next, which is wrong if their constants differ. So the second fold that could be a rung
with the same constants, and any later one, gets a template of its own, as before.

## Figures

`EngineBenchmark -Dpartials=3`, one run each on a quiet VM, in ns of CPU a record.

| Workload | Before | After |
|---|---|---|
| `bands-in-one`: 200 thresholds in one query | 1,662 | 53 |
| `bands-across`: 2,000 queries, 1,000 for each of two filters | 6,754 | 35 |

The `latency` mix has about ten such queries for each filter. It took 533 ns a record on a busy machine, of which about 200 were in tables and the rest in matching and windows.

## Texts

`FILTER (WHERE name = 'Site-17')` was evaluated for each query. A template now numbers the texts that its folds ask for (`BandTexts`), so each is a range of one number, and a row costs one lookup and one search.
In `CliffBenchmark`, with 1,000 such queries on each row, folding fell from 46,269 to 496 ns a record. Those are single runs on a busy machine. The sweep still evaluates such a condition, by its mask of common texts.

Not shared: other conditions on text, conditions on two values at once or with `OR`, and a `THEN` that computes. Those cost each match an evaluation.
