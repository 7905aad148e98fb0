# The disk account

## The problem

Only records looked at the free space. One sliding query went on writing 17 MB a second after ingest was refused, every node exited, and none could start
again to take a DROP.

## Levels of free space

Quotas for each use would need to know the disk's size and to own it. Nodes share disks, so the account goes by what is free, and each use stops at its
own level. Forks' results stop above records, so a query that is over its share waits before anybody is refused.

The first version made every shard wait at its level. `HeldUpRowsTest` showed the cost: a query with nothing to write lost its progress too. Now the
save waits, and a founding shard goes on until it has 64 KiB in memory. Allowing a small write in place of that was rejected, since one block
can be megabytes, and each restart would allow another.

## Which query to stop

A stop frees nothing and cannot be undone, while a refusal loses nothing. So it must be clear that the query is the cause.

| Rule | Fault |
|---|---|
| The costliest, whenever the disk is short | A disk full of records would stop every query in turn |
| One that would fill the rest within a minute | A query of 500 kB/s fills any disk in the end, and is never named |
| The one that has stored most | It may have gone quiet, and needs a count on disk for each query |
| Chosen: its recent rate times its retention is over a tenth of the disk, on two short disks | A burst counts as a rate, and rates are forgotten at a restart |

These were reasoned, not run. With the last, on three disks of 400 MB, the query stops at 273 MB used and an unrelated stream's results stay under 50 ms.

## PURGE

Segments mix the queries of one class of retention, so a purge copies the others' windows to a new segment. Segments are now cut at an eighth of the
reserve, so that the copy fits. One that does not fit is tried again after the others have freed room. A segment for each query would need 40,000 files
a save.

## Starting on a full disk

A voter must write to take a statement. A new folder has a ballast file for that. One that 0.1.0 filled has none, but the write that failed left an
uncommitted tail, which is cut off. On three disks that 0.1.0 had filled to the last byte that freed 7 MB each. The nodes started, took
`DROP` and `PURGE`, and had their disks back and accepted records 2 s later. They were not ready until then, since no checkpoint could be saved.
If the tail is tiny, the operator must free a few megabytes by hand. Dropping the results after
each checkpoint would free more, but a crash between the truncation and the manifest would lose a whole segment.
