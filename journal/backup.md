# Online backup, restore and standby

## The problem

A backup stopped every node, and restored only at the same addresses. It had to run beside a storm of 5M records/s, restore to any nodes, and
lose at most 5 s as a standby.

The least work is to write each batch once more. That storm's batches come to about 25 MB/s, which is a few percent of a core. A standby copied
959 MB in 66 s, with checkpoints and results, and its process took 0.1 core.

## The design

An archive is what one more node's disk would hold, if that node had every batch, shard and table. The cluster already knows when such a disk is
enough: each checkpoint is no older than the cut, and no newer than the last tick. The command asks what a fresh tick needs, and commits only when it
has that. A restore writes the same files to empty nodes, so recovery is the one that follows a power cut.

| Choice | Other way | Why |
|---|---|---|
| The command pulls, over HTTP, from the node that has the data | A node pushes to the archive | No node can wait for an archive, or needs its keys. There is no new transfer between nodes. The command must reach every node |
| The sequencer's state, and the commands after it | Its state at every commit | The state has every definition, and is too large to copy each second. Ticks alone lack producers' numbers |
| A replica's files of results, copied as they grow | Reading results query by query | Expiry, purges and stops come along, and nothing is encoded again. Replicas' files differ, so a change of replica copies a shard's results again |
| The restore replaces the members, in the state and in old ticks | Writing the old members off in the log | It needs no new change or decision. Lost members would stay in `status` and be called, and the first three new nodes would stand in for every old batch |
| One founder, with the state as its snapshot | The usual three or five | Founders that lacked the state could elect each other. The leader adds the other voters within seconds |
| The restore sends all three copies | The archive as one more source of batches | Nodes would need access to the archive, and for as long as repairs take |
| The cut waits on a lease in the voters' memory | A hold in the log, or none | Exactness never depends on it, and a dead backup holds nothing for long. With none, a copy that takes longer than a checkpoint lasts never finishes, as a test shows |
| `aws-lightweight-client-java`, 88 kB | The AWS SDK | It has no dependencies, and no chain of providers to turn off. It has one maintainer, and only `S3Store` and `StoreFlags` use it |

Only the chosen ways were built, apart from running with no hold.

## Measurements

Three nodes shared 8 cores, with 40,000 queries, 15 s of calm and 20 s at 5M records/s. The driver and the command shared 4 other cores. Other work
used the same machine and disk, and each row is one run, so they show only that a backup's cost is below that noise.

| Beside the storm | p99 of whole seconds in the storm, ms | In the calm | Nodes' cores in the storm |
|---|---|---|---|
| Nothing | 359 | 365 | 4.3 |
| A first backup, of 550 MB in 6.7 s | 166 | 369 | 4.6 |
| A standby from the start | 187 | 413, with a stall that marked windows | 4.4 |

No window was wrong or missing. The standby's lag, sampled every 2 s, was at most 1.5 s. Whether the standby caused the stall in its calm is not known.

A later run compared the seconds of one storm, with `python3 -B -m experiments.beside_storm backup --warmup 10`. Each second's p99 was 87 to 108 ms in the seven before the backup, and 82 to 107 ms in the fifteen with
the backup or the standby. No window was marked.

A restore at first sent one request at a time, and reached 15 MB/s, since each waits for a sync. Eight at a time reached 56 MB/s. Restoring 450 MB to
four nodes took 39 s, from the command until `Ready`.

## Mistakes on the way

- A node first refused a ninth backup's files until an earlier one's lease had lapsed, so backups in quick succession failed. It now closes the files
  that were used longest ago.
- The test of damage on a node first spoiled many files at once. One bad index sent the backup to another node, so it passed with the checks taken out.
  It now spoils one file at a time.

## Not done

- The metrics say nothing of a standby. `status` and the command report its lag.
- A first backup that is killed starts again from nothing.
- An archive has only its newest point, so there is no restore to a chosen time.
