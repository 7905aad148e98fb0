# L7: replicas gave different lines after `accept-loss`

It was on the first list of known bugs.

## How it showed

Every copy of a record was lost when one replica of a shard had folded it, and the others had not. After `accept-loss`, 19 of 32 queries differed between
nodes, and an alarm was raised twice with no clear and no mark.

## The cause

The log said only through which tick a loss was accepted. Each node that ran a batch again decided alone that a gone batch was empty. A replica that had
the batch's partial, or a checkpoint past it, or that found it on a holder that had returned, counted it.

## The fix

- A replica that waits for gone batches first asks the other replicas for a checkpoint past them, and takes it if there is one. Only if all have
  answered, or are written off, it asks the log to name the batches for that shard. The request lapses if the shard's floor has moved meanwhile.
- Every replica then covers those batches without their records, wherever they may turn up. One that has merged them starts again from its checkpoint.
- Checkpoints and stored results say which named losses they knew of. Whatever reaches past a later one is void: the checkpoint is deleted, and the results
  are cut back, and computed or copied again. That holds for a node that returns at any later time, and for a lost end of the log.
- At a lost end, a replica drops the partials that it has not merged. They could be of ticks that no longer exist, which broke an invariant.

The batches are named for each shard, since a shard that all its replicas have taken past them has lost nothing, and must not change.

Deleting a replica's whole store would have been simpler than cutting it back. But after a restart all three may hold results past their checkpoints, and
all would have deleted theirs.

## The tests

`NamedLossTest` brings back a replica that has the record in its results and its checkpoint, running or restarted, and reads from it alone.
`LostEndTest` has the partials.

## The cost

Going on after `accept-loss` takes a few more round trips, and waits for a silent replica until it is declared lost. Checkpoints and manifests have a
number more, and the manifest a new version.
