# C41: a full node stopped queries that had not filled it

**How it showed.** In simulator seed 351 at ff47c21c, a query with 2.5 kB of state was stopped for want of room, while the slices of another held 390 of the node's 460 kB.
Staged with twelve queries that a burst makes five times as large, all twelve were stopped where five were enough. It does not need a small heap.

**Cause.** A replica reports its whole state as it is, but each query's part as it was last measured: up to a second ago, or never in a fork that has just begun.
The leader took the room for full by the first figure, and stopped queries by the second until they added up.

**Fix.** The report names what the state has grown by since the reading, as belonging to no query. The leader leaves that out, so it decides once the node has measured again.

**Test.** `TightWindowsTest.aSuddenGrowthStopsNoMoreQueriesThanItMust`.

**Cost.** A stop comes up to 300 ms later, or after the step under way in the fork that grew. Forks wait for room meanwhile.
