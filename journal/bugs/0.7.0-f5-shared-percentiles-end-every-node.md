# F5: 300 queries that shared a percentile ended every node as their window closed

**Found by** a model testing the planner of 0.6.0.

**How it showed.** The queries were created one by one inside a window that then got 150,000 values. At its end all three nodes ran out of heap, and some did so again after a restart.

**Cause.** Each query saw another span of the window, so each had its own copy of the values. Every copy was kept until the next end, in case another query had the same span. That was 300 times 2.4 MB, in no account.

**Fix.** `RolledWindows` keeps them only up to `Room.mostSharedBytes`, which is the size of the shard's own state and 1 MiB, and never over 5% of the heap. Those that were read longest ago go first.
`Shortlists` had the same fault, with a fixed limit of two million groups for each shard, and now has the same bound.

| Also considered | Against it |
|---|---|
| Close a fold's queries in order of span, and keep one copy | Queries close in order of id, and the stored results have that order |
| Keep a copy only if another query has its span | 300 pairs of queries would still keep 300 copies |
| Count the copies as state | The fold would be split off or stopped for what is only a cache |

**Test.** `KeptValuesTest.queriesThatBeganInsideOneWindowCloseItInLittleRoom`, on a heap of 128 MiB.

**Cost.** Where the copies do not fit, a query makes its own again, as each did in 0.5.0.
