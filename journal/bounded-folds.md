# Folds that give up

## The problem

A fold had no bound. 300 alerts over one batch of 950,000 rows wanted over 3 GB of partial, and every node ran out of heap, again at each restart. 16 per-meter
queries made a frame past 256 MiB. A costly filter held every lane's epoch, since a partial speaks for all of a lane's queries. Heavy lanes did not help:
a query moved there only after the shards had measured it, and these never got as far as a shard.

## Options

| Option | For | Against |
|---|---|---|
| Cut partials inside a batch, and cover ranges of rows | No query moves | The epoch is still 3 GB at the replica, and the bystanders still wait for it. Coverage, the one thing that must be right, gets harder |
| Leave the culprits out of the partial and carry on | No work is lost | The replica must then know which queries each partial lacks, and close an epoch for some of its queries only |
| **Give the partial up, name the culprits, and let reruns do it again** | Nothing new in coverage. The same path brings back a cluster that is in a crash loop | Up to one limit's worth of work is wasted, and the bystanders wait for a tick and a rerun |

We first meant the folder to keep its batches and fold them again itself once the split came. That needed a held state, its memory, and a timer. The shards
ask for an abandoned batch within two deadlines anyway, so we left it to them.

## Counted work, not time

Timing would catch everything, but a pause or cold code would split off whichever query was running, and a new node runs many times slower for seconds. Counted work
is the same on every node and in the simulator. A limit for each batch misses a query that costs 20 ms on every tick, and a limit for each row splits
queries that get ten rows a second. So it is a token bucket that fills with rows and with the log's time.

Charging each match to its fold would slow the inner loop. It is done only once the bucket is empty, and the next 50 ms say who is to blame.

## What we got wrong

- **Blaming only those that ran.** With 1,000 costly filters, the first one spends the budget, so each round would find one culprit. A spent evaluator now
  goes on estimating without evaluating, and one round names them all.
- **Checking between operators.** 200 `UPPER(s) LIKE` queries over 100 values of 100 KB held an unrelated stream for 3.6 s, since one operator on one block of
  pairs made 200 MB of text. Text is now charged before it is read or made.
- **Ladders.** Sixteen thresholds on one column hold each group once, and grow sixteenfold only as they are finished. So finishing can overflow too, and a looser rung is
  blamed for at least what a tighter one holds.
- **Scaling up a partial that other batches had filled.** Loads are extrapolated to the end of the batch, which would make innocent folds look 20 times their size. A batch that
  overflows a shared partial is first tried alone.
- **Key bounds from the rows read so far.** Files are often sorted, so every bound would lie in the first hundredth of the keys. A second pass samples the whole batch's keys, and keeps no groups.
- **Counting only the tables.** Nodes with 1 GiB still ran out. Heap dumps showed what no account knew of: buffers that one large partial had grown, the last batch's text in every graph's
  scratch space, and 504 MB of batches that 214 forks had each finished with. Whatever grows to the largest job seen must be counted or let go.
- **Jobs in hand.** A folder is handed up to eight jobs ahead, and changes to the queries wait behind them. With 16 MiB batches it went on overflowing on queries that had left seconds before.
- **One unit for a character.** Searching for inner parts or for `_` can cost a hundred times that. With the last two put right, the bystander's worst delay beside 21 queries over values of 1 MiB fell from 9 s to 1.3 s.

Slices are cut by row, before grouping, and not as a partial is written. That costs a key's encoding for each row, but it is the only way that one slice of
1,000 aggregates over a million keys fits in memory.

## Results

Three nodes shared four cores of a busy machine. Each row is one batch and one run. The bystander is an alert and a 1 s window on another stream.

| Queries and batch | Heap | Bystander's worst delay | Their own results, all there after |
|---|---|---|---|
| 16 by meter, 1M keys | 8 GiB | 270 ms | 8 s |
| The same | 1 GiB | 118 ms | 19 s |
| 1,000 aggregates, 100,000 keys | 1 GiB | 113 ms | 11 s |
| 20 with keys of 4 KB, 3,000 rows | 1 GiB | 192 ms | 3 s |
| 200 `UPPER(s) LIKE`, 100 values of 100 KB | 1 GiB | 266 ms | 0.4 s |
| 2,000 ORed expressions, 500,000 rows | 8 GiB | 319 ms | 7 s |
| The same, on nodes that had not warmed up | 1 GiB | 1,486 ms | 3 s |
| 1,000 alerts that all match 400,000 rows | 1 GiB | 637 ms | Not waited for |

In the last, one round named all 1,000. It came 230 ms after the batch's stamp, and making 1,000 forks took 380 ms more.

## One allowance for a second

`Budget` had three times before which a batch got more room, more patience, or no bound but the frame. They overlapped, each also loosened every earlier batch, and a
lane that needed more than a frame stuck for good. Now each second has one `Leeway`, which only widens: the usual, all the room, and unavoidable.

For founding shards the last no longer lifts a limit. Each shard that asks is rerun by itself, in a graph of its own queries and in the background, as a fork is. So queries in shards that have
closed the epoch, which could be neither split off nor stopped, are simply not folded. Cutting the partial by rows was the other way, and was rejected for the reason in the first table.
No seed is known to get there by itself, so it was checked by sending half of all reruns that way: 30 seeds passed. One shard's own partial of over 120 MiB, for an epoch that only a lost replica had closed, would still stick.

[Holding up bystanders](holding-up-bystanders.md) has what changed in blame, and why time now counts too.

## What is left

A lone alert's rows of one tick must exist whole. One that matches 8M rows is stopped on a 1 GiB heap, though it could have finished late.

## Details that the manual leaves out

Families of forks work in steps of about 2 ms, which cannot end inside a block of 2,048 rows unless they are cancelled, and leave a quarter of the fold step's memory to the founding shards.
A node folds live batches for a family unless that memory is full, its last batch has waited 200 ms, or one of its forks is asking for batches over 2 s old. A query that is dropped,
stopped or split off leaves the index in the same tick, and is put back only while earlier batches are rerun. A node that folds long epochs has a link to every node with a replica.
