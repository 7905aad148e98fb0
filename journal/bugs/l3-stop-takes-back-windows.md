# L3: a stop took back windows that were delivered

**How it showed.** A heavy query was dropped while it was behind. Its live subscriber had 789 windows, and one that read from 0 afterwards got 778.
Stops for disk, for memory and for one step's size did the same. With the check added to `Final`, 9 of 2,368 seeds failed.

**Cause.** The leader dated a stop by replicas' reports. A report is old, comes from the second replica, or has gone back since a restart or a split.
Delivery then hid everything from that date, and no replica made those windows again.

**Fix.** The log now bounds what has been given.

- A shard's results wait in `ResultGate` until the log has their place, the shard's *reach*. A child inherits its parent's.
- A founding shard's queries are stopped as of the present tick, and a fork's as of its reach.
- The leader no longer names a date: `Decision.GiveUpQuery` is dated by the sequencer, at `ShardMap.givenThrough`.
- A step at or before the reach has been done by some replica. It is not stopped for its size, and the work up to a stop does not wait for room.

**Tests.** `Final` fails on any window that ends at or after its query's stop. `ForkTest.givingUpADroppedQuery...` and the two after it stage a drop
just after a split, after a power cut, and after the loss of the only replica that kept up. `InterruptedReplayTest` kills every node again and again
before it has replayed a dropped query.

**An independent review found** that the first fix hung an upgrade from 0.1.0. Its heavy lanes count as forks but have no `Fork`, so their results waited for a reach that was never raised.
No kept folder had a heavy query. `ShardMapTest` covers it now, as does `python3 -m promises upgrade`.

**Ways not taken.**

| Idea | Why not |
|---|---|
| Let readers have whatever is stored | What was delivered may be only in one replica's memory |
| Halt, ask the replicas, then date | A replica that is down or has restarted cannot say, and a DROP must not wait for it |
| Date every stop at the present tick | The step that nobody can finish would have to be finished |
| A lease some seconds ahead of the fork | The same, whenever that step lies inside the lease |
| Let a founding shard give at once, and tell its reach when it sees a split | This was the first fix. See below |
| Write the reach to the replica's own disk, or tell one other node | A sync or a round trip all the same, and the disk or both nodes can be lost |

**The first fix spared founding shards,** to keep the round off ordinary results. Their replicas had 2 s after a split to say how far they had come. The first list of
known bugs kept two holes in that: the only replica that kept up dies just before the split, or every replica dies three times before it has replayed a dropped
query, which is then [taken for the cause](c2-abandoned-work.md) and split off. Either way nobody is left to say. A node that was killed in a step that it had done before
looks like one that the step killed, so only a record made before the result is given can tell them apart. From the fourth edition founding shards wait too, and the 2 s are gone.

The marked test in `ForkTest` had come to pass by chance, as other changes moved its timing. It now also tries two slower pairs of replicas, which both fail without the fix.

**A check that asked too much.** Seed 57 then failed `SameOnReplicas`. A query is stopped at the least reach of its slices, so one replica of a quicker slice had stored two
windows past the stop, which no subscriber can be given. The check now ends at the stop, and `Final` still fails on any window past it.

**Across an upgrade.** An independent tester of this fix dropped six costly queries on 0.1.0, and upgraded a minute later. 48 of 354 delivered windows could not be read again. An old log has no reach, the replay split
the queries off, and the downtime had used up their grace. The first fix gave a query that was dropped before the upgrade a minute from then.

That left a longer replay, a query that is dropped just after the upgrade, and a live one that is stopped for room or for one step while it is replayed. Taking the old log's end for the reach would close those, but then a step
that hung the old release could never be abandoned. The old log does not say which of the two happened, and we took that for a reason to choose the loss. An operator can say. From the fifth edition `UpgradeReplay` forbids every stop of a fork's
query that is dated before the upgrade, until a loss is accepted. `PlacementControllerTest` has each case. The price is that a query which hung the old release, or was hours behind in it, holds the log until `accept-loss`. If its state
fills a node, large founding shards wait too.

**Cost,** until [leases](../leases.md) took most of it away. Every result is later by one round through the log, which is about one tick, and a query over queries pays it in each layer.
An independent tester measured 20 ms a layer, where it had been 11. So 16 layers take 345 ms in place of 195, and miss 300 ms. `DeepLayersTest` is marked for that.
Each step that has windows adds a few bytes to a tick, and a submission from each replica. While there is no leader, results of ticks that were already committed wait too.
A dropped query's fork must work up to its reach again after a restart.

Two runs of each, with three nodes and the driver on three cores of a busy machine, and no warm-up: `bench storm --rate 50000 --queries 2000 --producers 40 --subscribers 20 --warmup 10 --seconds 15`.
Nodes of one core have slow ticks. The standard run was not repeated. One run on each side missed 300 ms in its calm start.

| `feeder_average`, ms | Median | p99 |
|---|---|---|
| Before | 81, 90 | 106, 142 |
| After | 119, 126 | 169, 176 |
