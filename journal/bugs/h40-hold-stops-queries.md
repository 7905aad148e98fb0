# H40: a hold of the watermark stopped queries that fitted

**Found by** a model testing memory under faults. Release 0.4.0 has it too.

**How it showed.** An alarm on one-second windows of 40,000 meters took 3% of the room for windows. One node of three was paused, and 20 s later the alarm was stopped for good.
So was an `INCREASE` at 14% by a planned restart, and five of twelve groupings that took 15% together.

**Cause.** In a hold no window closes, while the other nodes take records at full rate. Nothing tied a hold's length to memory.

**Fix.** From level 8, `HoldMemory` on the leader follows each node's room during a hold, and each query that cannot be sliced. If either would pass its limit within about 3 s at the rate so far, the hold is cut, and the rest of it is marked, as it is past 20 s.
A hold used to be logged up to 8 s ahead, which alone could be too much. It is now logged a second at a time, and the view has how far it is to go.

| Also considered | Against it |
|---|---|
| Refuse records | That lengthens the hold, and the same rows then land in it |
| Shorten a hold that is in the log | Shards set timers by it, and some hear of it early, so replicas could differ |
| Let the fork wait | It must take the records in before it can reach the hold's end |

**Test.** `HeldStateTest`.

**Cost.** Where memory is short, a fault gives marks sooner, to every query on that stream's measured time. A hold takes one or two more changes in the log for each second.
The leader judges by reports, so a burst that passed a limit within a second or two still stopped its query ([H41](h41-waits-that-are-not-cut.md)).

## A backlog

A model testing the fix froze all nodes for 8 s. The backlog landed at once, and stopped an `INCREASE` that had taken 10% of the room. During a hold, a query that cannot be sliced may now have half of the room that other state leaves, whatever the heap.
Its checkpoint may then find no stretch of heap, and is tried again. The case passes on real nodes, and `MemoryAccountTest` has the rule.
