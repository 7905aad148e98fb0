# Tables: one appended copy on every node

## Problem

Any node may fold any batch, twice if need be, and much later. So a join needs the table as of the batch's tick, on every node, for
as far back as the log's cut. The table has 2M rows, a node has up to six folding threads, and the changes that built the table
expire from the log.

## A join is an expression

The first plan was a list of joins in each kind of `QueryPlan`, with the table's columns after the record's. Every kind of query,
and everything that compares or hashes plans, would have had to learn of it. It was not built.

A joined column is instead a call, `LOOKUP(table, column, key...)`. Sharing, partitions and the shards did not change, and windows on
measured time, which were written at the same time, joined with no further code. `Joins` replaces each call with an extra column of
the block, so the predicate index sees a plain column. An inner join adds "the row exists" to the filter only when no comparison
implies it: otherwise each of 10,000 `feeder_id = n` filters would carry a second test.

The cost is that a shared lookup has no owner, so arithmetic faults in a key are not counted.

## The store

`TableBenchmark` has the store and two plain maps from a key to a chain of versions. 2M rows, keys drawn evenly, CPU time, on a box with a
load average near 50. The ranges are of eight runs, half with consecutive ids and half with random ones.

| | Heap | A lookup |
|---|---|---|
| `ConcurrentHashMap` | 282 MB | 97 to 205 ns |
| fastutil's open map, without the lock that it would need | 212 MB | 69 to 106 ns |
| Appended columns and an index of row numbers | 120 MB, of which 71 are arrays and the rest is rounding to 8 MB regions | 39 to 80 ns |

Rows are only appended, so a version is a count of rows, and a reader needs no lock. The loop hands each job an immutable value. That
also closes a race: the cut may move, and old rows be freed, while a job is on its thread.

Immutable layers that are merged as they grow were considered and not built. Few layers mean that a load merges the whole table again
and again, and many mean several probes for each record.

At first a full store was replayed into a larger one. Loading took 627 to 1,261 ms, and on three real nodes the worst alert
during the load was 739 ms late. Copying the arrays, and rebuilding the index from the links between versions, took the load to 284 to
570 ms. The worst alert was then 283 and 550 ms late in two runs, so a large load still misses 300 ms at times.

## Outliving the log

Keeping a table's changes for ever would pin every tick since its creation. So nodes save tables, and the cut waits for a majority of
them, or three. A table that does not change costs a mark of 18 bytes every 5 s, in place of its 4.8 MB.

SQL's rows ride in the tick, and not in a batch, because a request must be all or none with its `CREATE`s.

A job whose table is behind is set aside, so that other streams go on, and is given up after 500 ms. The shards then ask another
node, as for any lost partial. There is no path on which a missing table reads as an empty one, until an operator drops it and
accepts the loss. That way out was missing at first: a dropped table stays until the cut passes it, and the cut cannot pass a table
that nobody has.

## The storm

Run one after the other, `storm-10M` gave 101 and 150 ns before the change and 215 ns after, which says nothing on so busy a box. So
the two builds were run at once on the same core, six times.

| | Six pairs |
|---|---|
| ns a record, after over before | 0.91, 0.95, 0.99, 0.99, 0.99, 1.03 |
| User CPU time of the whole run, after over before | 0.97, 0.99, 1.00, 1.02, 1.02, 1.08 |
