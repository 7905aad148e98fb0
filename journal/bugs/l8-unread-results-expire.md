# L8: results expired before another query had read them

It was on the first list of known bugs.

**How it showed.** A reader that waited for a slower input, or whose derived stream was refused by full disks, stopped for good once its input's retention had passed.

**Cause.** `ResultArchive.expire` and the retiring of forks knew only retention and the cut.

**Fix.** `DerivedStreams.readThrough` says how far every derived stream has read a query. A segment with later windows of it is kept, and so is its fork.
Segments mix queries, so the others' windows are first purged from such a segment. `status` names the query.

**Test.** `DiskWritersTest.resultsOutlastTheirRetention...`, which also checks that a neighbour's results still expire, and that the input's do once they are read.

**A way not taken.** Holding the whole shard at its slowest reader is simpler, but one reader of a silent input would then keep thousands of queries' results.

**Cost.** A reader that never moves keeps its other inputs' results until it is dropped. Each such segment is copied once.
