# A node that was closed inside a JVM went on writing

**Found by** CI, in one run of four. `BacklogTest` passed, and then its folder could not be deleted, since `checkpoints` was not empty.

**Cause.** `RunningNode.close` stopped the loops, but not the calls to the disk that were under way. One saved a checkpoint while the folder was being deleted. The warm-up's nodes are closed the same way.

**Fix.** It waits for those calls, for 5 s at most. Shutting the pool down would fail the tasks that queue their successors.

**Test.** Only `BacklogTest`, which meets the race by chance.
