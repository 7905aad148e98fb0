# K38: a newborn fork called its windows lost

It was on the first list of known bugs.

**How it showed.** Once, in one seed. It was then hidden by searching six times before saying so.

**Cause, by reading.** The seed no longer takes that course. A search proved less than it claimed, in two ways. The parent's replicas answered from a cache that could be a second old,
so all three could show a checkpoint that the cut had passed while their disks had a good one. And the asker judged by its own view, in which the fork might not yet be finished, or moved.

**Fix.** A miss in the cache reads the disk again. A loss is reported only if a fresh tick shows the same cut, replicas and stage as when the search began. One search is then enough, so the count is gone.

**Test.** `ParentCheckpointsTest`. `DataLossTest` shows that real losses are still reported.
