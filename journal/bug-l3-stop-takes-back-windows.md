# L3: a stop took back windows that were delivered

**How it showed.** A heavy query was dropped while it was behind. Its live subscriber had 789 windows, and one that read from 0 afterwards got 778.
Stops for disk, for memory and for one step's size did the same. With the check added to `Final`, 9 of 2,368 seeds failed.

**Cause.** The leader dated a stop by replicas' reports. A report is old, comes from the second replica, or has gone back since a restart or a split.
Delivery then hid everything from that date, and no replica made those windows again.

**Fix.** The log now bounds what has been given.

- A fork's results wait in `ResultGate` until the log has their place, the fork's *reach*. A child inherits its parent's.
- A founding shard's results never wait. So its queries are stopped as of the present tick, and its replicas raise a child's reach when they see the split.
  The sequencer gives up no query in the 2 s that they have for that.
- The leader no longer names a date: `Decision.GiveUpQuery` is dated by the sequencer, at `ShardMap.givenThrough`.
- A step at or before the reach has been done by some replica. It is not stopped for its size, and the work up to a stop does not wait for room.

**Tests.** `Final` fails on any window that ends at or after its query's stop. `ForkTest.givingUpADroppedQuery...` and the two after it stage a drop
just after a split, after a power cut, and after the loss of the only replica that kept up.

**An independent review found** that the first fix hung an upgrade from 0.1.0. Its heavy lanes count as forks but have no `Fork`, so their results waited for a reach that was never raised.
No kept folder had a heavy query. `ShardMapTest` covers it now, as does `python3 -m promises upgrade`.

**Ways not taken.**

| Idea | Why not |
|---|---|
| Let readers have whatever is stored | What was delivered may be only in one replica's memory |
| Halt, ask the replicas, then date | A replica that is down or has restarted cannot say, and a DROP must not wait for it |
| Date every stop at the present tick | The step that nobody can finish would have to be finished |
| A lease some seconds ahead of the fork | The same, whenever that step lies inside the lease |

**What is left.** A founding replica that dies or restarts just before a split cannot tell how far it had come. If it was ahead of both others, and the
new fork is given up before it gets that far, those windows are not made again. Closing that would put a round through the log before every ordinary result.
`ForkTest.norWhenTheOnlyFoundingReplica...` stages it, and is marked as a known bug.

**Cost.** A fork's results are later by one round through the log, about one tick. Each fork step that has windows adds a few bytes to a tick.
A dropped query's fork must work up to its reach again after a restart.
