# C21: a table's load that was acknowledged ended every node

**Found by** an independent tester of the fixes, and older than they are. On heaps of 400 MiB, the fourth load of 700,000 rows got 200, and all three nodes then ran out of memory.

**Cause.** A table grows by copying. One large load made it grow twice, so three stores existed at once, and nothing caught the failure.

**Fix.** A change that finds no memory leaves the table as its readers saw it, and `status` names it. It is tried again after 2 s, in a new store that has room for all its rows.

**A way not taken.** Making that room before every change needs no second try. But a table that is loaded again unchanged would then keep room for twice its rows, and later loads would be refused.

**Test.** `FullHeapTest.aTableThatFindsNoMemoryToGrowWaitsAndThenHasEveryRow`. Without the fix its JVM runs out of memory.

**Cost.** Results that join the table wait meanwhile.
