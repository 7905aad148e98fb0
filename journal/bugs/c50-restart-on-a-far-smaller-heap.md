# C50: nodes exited as they restored their forks on a far smaller heap

**How it showed.** It is what the second fix of [C16](c16-stopped-fork-never-ends.md) left. Three nodes of 1,200 MB with a query of a million groups are started again on 80 MB.
Nodes exit with code 3 in about the first 20 s, and the log says why. In the traced run each of the three did so once.

**Cause.** Four heap dumps had 36 to 60 MB live, on a heap of ten regions of 8 MiB. Most of it was the windows of the forks that had been let in. The rest of note was checkpoints:
up to 12 MB that awaited the disk, where the `results` share is 4 MB, up to 6 MB that had been read for forks that were not running, and the buffer of one in the making.
Two dumps had arrays of over 4 MiB, each of which takes a whole region. In three the first request to fail was a fork's, for a checkpoint's buffer or to measure its keys, and such work is tried again.
But the main loop, or a pool's own work, found no room at the same moment, and that ends the node.

**Tried.** Planning on only 48 MB of the 80 still gave an exit in one run of two. Regions of 1 MiB alone gave one in four.

**Fix.** Three things were outside the account, and each is now allowed for.

| What | Now |
|---|---|
| An idle node holds about 15 MB, and the collector needs room of its own. The shares left both only a sixth of the heap | Under 240 MiB, queues and caches are sized by less than the heap |
| Regions of 8 MiB | The launcher asks Java for the heap's size, and under 256 MiB lets it choose the regions. [Smaller regions did harm](../memory-outside-the-account.md) on larger heaps |
| A search for a checkpoint claimed this heap's budget, whatever the checkpoint's size. A replica that was not running read its whole file for each peer that asked, only to find it no later | A search claims the size of the fork's own checkpoint. A replica that knows its checkpoint's time answers without reading it |

Eight restarts of one set of folders on 80 MB then had no exit. That is evidence and no proof, since nothing bounds the copies that a restore makes.
A large array still finds no stretch now and then, and is tried again.

**The first fix sized state by less too.** A model testing it upgraded a node of 128 MB whose room was 77% full, and an alarm was stopped at once. State has its whole share again.

**Cost.** Under 240 MiB of heap, queues and caches are smaller: by 4% on 200 MiB, and 40% on 80 MiB. The launcher starts Java once more for a node, which takes some tens of milliseconds.

**Tests.** `SmallerHeapTest`, on real nodes, takes about 90 s, and failed only in some runs. `LauncherHeapTest` has the regions.

## It came back in CI

**How it showed.** `SmallerHeapTest.noNodeRunsOutOfHeapAsItRestoresItsForks` failed in CI, as one node exited with code 3. Restarts of copies of such folders, with nodes that saw 32 processors, gave 2 exits in 36.

**Cause.** The exit was only the tip. In 16 of the restarts some node still had 74 to 78 of its 80 MB after a full collection, and chance decided which thread then failed. Heap dumps had about 12 MB for an idle node and up to 45 MB of windows, as the last resort allows.
Outside the account were these:

| What | Up to |
|---|---|
| Checkpoints that were read whole for each peer that asked, mostly only to find them no later. One that found no room was read again every 2 s, long after the peer had given up | 20 MB |
| Checkpoints in the making or awaiting the disk, under a claim that was made for a smaller search | 17 MB |
| A replica's own checkpoint, which is read before its size is known | 10 MB |
| The unused ends of the regions that large arrays take | 10 MB |

**Fix.** No count in the account could cover the last, so the node now asks the JVM (`MeasuredHeap`). A fork's restore, merge, close or checkpoint, and the reading or fetching of a checkpoint, first state what they may take.
Unless that is free, with what other such work was promised and 8 MiB to spare, they fail as if they had found no room, and are tried again. So they fail before the other threads can.
A peer's request is answered from the first bytes of a large file, and is dropped if there is no room.

There was then no exit in 38 restarts on 80 MB, each watched until every fork that fits had finished, nor in 6 on 72 MB. After a full collection no node on 80 MB had more than 73 MB, and the two that had exited had 78.

**Tried.** With the measure alone and 6 MiB to spare there was no exit, but heaps reached 74 MB, and the reads for peers kept forks from finishing.
A reserve behind a soft reference was not built, since a fork would use it up as readily as the thread that it was meant for.

**Cost.** A node whose heap has under 32 MiB free after a young collection may make a full one, of about 0.1 s on 80 MB. Forks fail their steps a little sooner than they did. What a step adds is a guess, half of the state, and at most 32 MiB is ever asked for. So this is still no proof.

**Tests.** `MeasuredHeapTest` and `CheckpointFileTest`. `SmallerHeapTest` is as it was, but prints the end of an exited node's log.

## Tables

A model testing the fix restarted a node on 80 MB with a table of 600,000 rows. It exited with code 3 at every start, so the table could not even be dropped. A saved table was decoded whole, with no regard to the account.

`LoadRoom` now charges a table as it is read, from this disk or another's, and gives up once the tables pass half of the heap. The file stays as it is, and is read again when other tables have made room.
Meanwhile the table is stuck, as [a lost one](lost-table-stops-other-streams.md) is, so only its readers wait. Past the same level a table takes no more changes from the log.

The tests are `SmallerHeapTest.norAsItLoadsItsTables` and `TablesTest.aSavedTableThatTheHeapHasNoRoomForWaitsOnDisk`. A node whose tables took between half and three quarters of its heap may have run before, and now needs more.

**That fix kept a returning node out.** A model testing it had a table at 94% of its share. The node's stale copy and the one that it fetched passed the level together, so it was never ready.
The copy that is being replaced now has a share of its own (`TablesTest.aNodeThatWasAwayReplacesATableThatFillsItsShare`).
