# Fixed epochs for coverage, and spares that may hold many batches

## The problem

A partial must never straddle a window's edge, and a shard must know when it has every batch exactly once. In the starting design a
pane ran between any two edges, including every sharing query's `starts_at`. A partial covers all the queries of a lane, so a
folding node would have to flush at the union of those edges. The storm creates ten queries a second and drops ten: up to 25 flushes
a second of about 70,000 groups, where the windows themselves need five.

## Options

1. **Cut at every edge of the lane.** Simple, but the cost of every query would depend on the churn of others.
2. **Round `starts_at` up to the next edge.** Breaks the promise that a query sees every record sent after its acknowledgment,
   unless the acknowledgment waits up to 200 ms.
3. **Give each lane a fixed grid, and let the engine deal with a query that starts inside an epoch.** Chosen. A query whose edges are
   all multiples of 200 ms goes in a lane with 200 ms epochs, and any other in a lane where each tick is an epoch. Folding nodes and
   shards then agree on the cuts without knowing anything about the queries.

A 100 ms grid would also take 100 and 500 ms slides, but would double the partials of every query in the lane. It was not tried.
The grid turned out to be too fine for most queries, so windows on whole seconds have since been given 1 s epochs
([storm-on-a-cluster.md](storm-on-a-cluster.md)).

## Reruns

The starting design has each rerun travel alone, one batch to a partial, because an early hedge can spoil a merged partial. Keeping
spares aside until they would complete the epoch removes that danger by itself. So a rerun here holds all of one entry node's missing
batches of an epoch. A batch of a few thousand rows has nearly as many groups as rows, so folding them one by one would make the
partials larger than the log.

A spare that overlaps a late first run is useless, and the rest is asked for again. That costs one more round trip, and only when the
first run was slow and not lost.

Partials are not acknowledged or kept by their senders. Every loss is repaired by a rerun, so there is one recovery path, and it is
exercised by every fault.

## Not flooding a slow node

A shard cannot tell a lost partial from a late one. If it asked any holder, an overloaded cluster would do all its work twice. So it
asks the entry node first, which ignores batches that it still has in hand, and goes elsewhere only when that node is silent. That was not enough:
the entry node forgot a batch once a neighbour had folded it or was late, and under overload two thirds of all records were rerun.
It now remembers where each batch went.
