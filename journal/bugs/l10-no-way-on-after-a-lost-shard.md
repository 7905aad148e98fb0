# L10: no way on after a lost shard, and a shard called lost that was not

It was on the first list of known bugs.

## How it showed

Three of five disks were lost, with every replica of some shards. `accept-loss` changed nothing: the cluster was never ready, and new queries got `data_lost`.
And when a shard's three replicas were only cut off for five minutes, `status` said that its windows were gone, and advised restoring a backup.

## The cause

A shard could start only from a checkpoint at or after the cut. In looking for one, a replica left out the lost members, whether an operator had declared
them so or the leader had given up.

## The fix

- A silent replica is waited for until it is [written off](l1-copies-not-asked.md), and `status` names it with both ways on.
- Once all have said no, and a loss has been accepted since the cut, the log restarts the shard from nothing and stops its queries. An acceptance that the cut
  has passed is used up, so it cannot excuse a later loss.
- The stretch with no results stays a gap, so a subscriber who reads into it gets `data_lost`, and not silence.

The queries are stopped, and not carried on with empty windows, because an alarm would have forgotten what is raised.

An independent review found that a restart under load broke an invariant: it falls inside an epoch, whose partials cover batches from before it too. Such a
partial is now passed over, and the rest is folded again. So is one that comes late from a lost end of the log.

## The tests

`NamedLossTest` has all three stories.

## The cost

None.
