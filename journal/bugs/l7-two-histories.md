# L7: nodes spliced two histories after `accept-loss`

It was on the first list of known bugs.

## How it showed

Two of three disks were lost while the third node ran on. After `accept-loss` the cluster hung, and after a restart its results held unmarked rows of
records that were not in the log. A fourth node, no voter, kept a query from the lost end and gave 404 for a newer one.

## The cause

A tick was known only by its index. A node dropped any tick whose index its view had, so it skipped the new log's first ticks and went on from there.
The survivor was in that state because the tree had brought it ticks that its Raft log lacked. `Lineage` looked only at a start.

## The fix

- Every view has a running checksum of the ticks, the `Chain`, from the tick that begins the third edition. Runs of ticks and heartbeats carry it.
  Of two nodes that differ, the one whose log stands still stops. The other takes neither ticks nor reports from it.
- Each proposal carries the leader's checksum. A voter's view gets a tick from its own sequencer only once the leader is known to have made the same,
  so a voter whose sequencer slips, as in [L2](l2-sequencer-state-outside-snapshot.md), stops before it has served or saved the tick.
- A voter takes no tick from the tree that its Raft log lacks. The last voter left therefore has nothing to take back. If Raft has not reached it for
  0.8 s while the tree goes on, it follows the tree, since one broken link must not take a node out.
- The log names a lost end with its span. A node whose view has a tick inside it stops at once, even after a jump. At its next start it sets aside
  the ticks, table files, checkpoints and results of that span, and keeps the rest. Such ticks from another node are passed over too.
- A loss that nobody named still stops the node for good. `Lineage` now checks each jump as well, and nothing is saved until it has had its answer.
- Incarnations jump at a lost end. A start that was admitted there left batches on disks, under ids that would have been given out again.

Receipts are not in the checksum: a later release may word a refusal otherwise, and must still replay this log.

An independent review then found that the voters without logs would elect a survivor whose log was shorter than another's. That lost more than need be, and
the other's answers crashed the new leader. Three rules came of it:

- A candidate does not use the acceptance while a running voter has a longer log.
- The term leaps by 100,000 first. A voter that was cut off may hold the lost end from a term that nobody remembers, and would have won the next election with it.
- A voter that meets a later term's entry where it has committed one drops its Raft log, and takes the leader's.

## What did not work

At first a voter took ticks only from its own sequencer. The leader's word of a commit comes later than its tick, so five tests of delays and reruns
failed: a tick that the leader had pushed just before it paused was unknown to all during the election.

At first a node with the lost end on its disk had to be emptied. In the test that lost two shards, of which it was the last replica.

## The tests

`LostEndTest` has the survivor, the node that followed the lost end, and a voter whose state is made to slip. `LongerLogTest` has two survivors.

## The cost

Every node encodes each tick once more, and a proposal is about 14 bytes longer. A voter with a slow disk hears of ticks as late as Raft feeds it.
So does one behind a full link, where Raft waits for each reply and the tree does not. It then learns later that the shards are behind, and lets more in. In a simulated
flood of three nodes on links of 1 MB/s, ten seeds took about 260 requests in place of 220, and the last results came up to 12 s after the flood in place of 5.6.

A voter that loses only its link to the leader stands still for 0.8 s. If it is the last survivor while it follows the tree, the checkpoints of
that time are void, and their shards [start empty](l10-no-way-on-after-a-lost-shard.md).
