# Each node audits its own disk

## Problem

A disk can be wiped between its sync and the tick that names it, or come back from an old image. No record of who acknowledged
what can be trusted after that. And a day of batches must not make a restart slow, or fill the heap.

## Options

These were reasoned about, and only the chosen one was built.

- **The first live holder pushes missing copies.** It must learn what the others lack, and agree with them on who is first. An
  old disk does not know that it is old, so it would not ask.
- **Each node pulls.** The ticks and the view say what it should hold, so it needs nobody's help to find what it lacks. One walk
  covers an empty disk, an old one, a missed copy, damage, and standing in for a member that left. Chosen.

The cost is that every node keeps every tick, and walks them all again when a member's standing changes or it finds damage.

## Keeping restarts short

The audit saves a mark on the disk that it audited, so an old image brings back its old mark. A damaged last record looks just
like a torn write, and is dropped at opening. So the mark also notes how long the batch files were, and is void if they are
shorter. Records are found through one summary for each segment, and a segment's index is read only when it is needed.

With three nodes in one JVM on three cores, no live load, and 1.7 GB in the log (one run each):

| A node starts with | Caught up after |
|---|---|
| its own disk | 40 ms |
| an empty disk | 3.6 s, or 470 MB/s |

Under live load, repair rests for as long as each round took. That rate was not measured. One cost still grows with age: a start
reads the index of the ticks, which has about one entry a second.

## Deleting a batch that has no tick

A holder stores a batch before it has a tick, and it may never get one. But a submission can be delayed for any length of time,
so no wait proves that. Noting each batch's tick on disk would cost a second write and still leave that case open. Instead each
batch carries a deadline 15 s of tick time ahead, after which the sequencer refuses it. Holders count retention from the deadline,
so both kinds of batch go by one rule, and stay at most 15 s longer for it.

## Silence is not loss

A batch counts as gone only when every node that could have it says that it does not. A member that was declared lost and is
silent still blocks that verdict, because it may return, and a wrong verdict would stop queries for good.

## Evidence

`LogFaultTest` runs three to five nodes through kills, pauses, power cuts in mid-write and a lossy network, and wipes or damages
one disk each round. It passed 200 seeds at the first try, so four bugs were planted to see whether the log's tests can fail:

| Planted bug | Tests that failed, of 45 |
|---|---|
| One sync is enough | 8 |
| No sync | 16 |
| The mark is trusted without its checks | 1 |
| Retention ignores the cut | 1 |

## A copy that was lost before its tick

Seed 70656 lost 17 acknowledged records. Two nodes synced a batch while there was no leader, and one of them came back with an old disk before the batch got its tick.
Its audit ran to the tick of its own start, so the cluster said that it was ready with one copy. The other disk was then replaced too.

| Option | Verdict |
|---|---|
| Count a node as caught up only once every batch that it might have synced is past its deadline | Adds seconds to every start |
| Refuse each batch that names a holder which has restarted | Every rolling restart would give clients a 503, though the third holder is seldom counted on |
| **The entry node names the incarnations that synced, and the sequencer refuses the batch if one has ended** | Built. The refusal is retryable, and nothing is applied |

## A cut that made a good copy useless

The log was cut once two replicas of each shard had saved. The third was then to save out of turn, at its next epoch. In one seed two replicas had saved early to
feed a newcomer, the cut passed the third's checkpoint, and 100 ms later the nodes crashed. One of the two checkpoints had lain corrupt, and the other's disk was then emptied.
The third disk was whole, but the log that followed its checkpoint was gone, so the shard was lost.

Saving sooner would only narrow that gap. So the cut now also waits for every replica that is up and whose checkpoint it has not passed. It waits only while that
checkpoint is under 20 s old, so a stuck replica cannot fill the disks. A shard that is further behind, or so large that it saves less often, still has the gap.
