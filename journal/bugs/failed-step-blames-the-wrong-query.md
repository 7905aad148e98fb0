# A step that found no memory blamed the wrong query

**Found by** a model reading `FailedSteps`. Three cases were then shown in the simulator.

| How it showed | Cause | Fix |
|---|---|---|
| One node of three had no heap for its steps, and a query of 3 kB was stopped, though two replicas ran it | Six failures take 8 s, and healthy replicas save only every 10 s | After a failure a replica asks the others for any later checkpoint. They save one, which ends the count |
| One query's copies of a long text passed their limit, and a larger neighbour was blamed | The largest fold was always blamed. Each wrong guess cost one of the twelve failures that end a node | The shard knows which fold it has in hand. That one is blamed for copies. For a full heap it is blamed together with the largest |
| A founding shard failed 60 times before anything was split off, and all ingest waited | Each new run saved a checkpoint after its first epoch, and any newer checkpoint began the count again | Only a checkpoint beyond the failed step prevents a split |

A request to split is now dated so that it also takes a query which has been dropped since the step.

**Tried.** Counting towards a stop in the same way stopped a query in a shortage of 9 s that it used to outlive, so that count is as it was. A request that was dated at the floor lost its race with the new run's checkpoint.

**Tests.** `FullHeapTest.oneNodesFullHeapStopsNoQueryThatTheOthersCarry` failed before. `aLargerNeighbourIsNotBlamedForThoseCopies` covers the other two.
Its first form failed for another reason: the two queries were together past the shard's budget, so the larger left by right.

**Cost.** A shard stores two numbers for each entry that it merges and each window that it closes. That was not measured.
