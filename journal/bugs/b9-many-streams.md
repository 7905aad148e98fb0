# B9: with thousands of streams, one restart stopped the cluster for good

**Found by** a model testing scale on 0.5.0.

**How it showed.** Three nodes had 9,000 idle streams. After one was restarted, the cluster was not ready within 80 s, in three runs of three. One node had 11.6 million steps queued for its windows.

**Cause.** A stall made changes for every stream, and each of a node's 32 shards took them all, into a queue with no bound. That work stalled the node, which made more changes.
Each shard also kept a clock for every stream that it had ever heard of, and saved the last delay and watermark of each in its checkpoints, dropped streams too.

## The fix

| What grew | As | Now |
|---|---|---|
| Steps, clocks and checkpoints | Streams times shards | A shard follows only the streams of its own queries, and forgets the others at each checkpoint (`FollowedStreams`) |
| Decoding and scanning a large tick | Its changes times shards | A node decodes and indexes it once (`SharedTicks`). The first reader then lets the others catch up |
| `Windows.steps` | Without bound | A shard reads no further tick while 4,096 steps wait |
| Joining the results of one advance | The square of a shard's streams on measured time | One pass. It was a third of all samples in a replay |
| Merging a partial | All of a shard's streams | Those that it has entries for |
| Scratch space of the windows | 38 kB for each stream on measured time | 15 kB, since a shard's streams share it |
| A stream's part of a fold graph | 14 kB for each worker | 12 kB |
| The view's marks | Streams times the seconds of a stall, at 88 bytes each: 3 million entries after 100 s | From level 9 a spell is one entry, and any entry takes 16 bytes |
| A subscription's notices | Streams times subscriptions, in work and in memory | It looks only at the streams under its queries |
| `Patience.leastIn`, asked for each report | Streams | The catalog keeps the counts |

## What a later query needs

A query that begins in a stall's wake must be marked for it, and an alarm must know where a watermark on the data stands. Shards had followed every stream for that.

| Option | Verdict |
|---|---|
| Take it all from the view when the query starts | Right for holds and timers' marks, which the view has back to the cut. But a replica that replays has a later view, in which delays are joined and watermarks thinned. Replicas could differ |
| Keep only the newest of each stream, in every shard | Still streams times shards, in memory and in each checkpoint |
| Let the view note it for each new query | It needs a new case in the snapshot, so it gains nothing at level 8, and it stays for the query's life |
| Log it with the query, as `StreamRecalled` | Chosen. It is one small change for each stream that gains a query in a tick |

At level 8 nothing is recalled, and a node of 0.5.0 may restore this build's checkpoints. So there the founding shards still take every stream's delays and watermark moves. Holds and marks are filtered at every level.

**A wrong guess.** The steps looked like the whole cause. With them gone, 9,000 idle streams were ready 3 s after the restart. But 9,990 streams with watermarks, queries and a light load still did not recover from a full restart.
Their profile showed the other rows of the table, and the leader's pass over all streams for each sign of a stall.

With the table's rows gone, that cluster's live heap was 342 MB of 1 GiB, where it had been 610. These are all three runs since, with three nodes on eight shared cores.

| The cores | p99 delay before the restart | After a full restart |
|---|---|---|
| Shared with a build | 88 ms | Results were current in 24 s, and it was ready in 28 s |
| The same, once stalls reached only the streams that are served | 40 ms | Current in 27 s, and ready in 100 s |
| That build, with simulations running beside it | 4.2 s | Not ready after 6 minutes |

While the stall of 10,000 served streams lasts, every node still applies several changes a second for each. A node that has too little CPU for that keeps the stall going. One change for all streams would end it.

That was weighed and not built. A change that only lists the streams would save the encoding, 7% of the profile, and each node would still apply it to each stream's `Spells`. To save that, streams must share one record of holds and marks,
and leave it when their own differs: for a source that is awaited, a hold that is cut, a replay, or evidence that one is keeping up. Shards, derived streams, backfills and the snapshot all read those for each stream.
`ManyStreamsTest.aStallOfAllStreamsIsLoggedOnce` is marked, and counts 526 changes for 100 streams.

**What is left.** The view keeps 256 stalls for each stream, which no share counts. For 10,000 streams that were all in use through so many, that works out at about 150 MB.

**Tests.** `ManyStreamsTest` and `IndexedTickTest`.

**Cost.** A node keeps up to 2% of its heap of large ticks, until the cut has passed them.

## In 0.7.0: a stall is logged once

From level 10 a tick has one `SpellsChanged` for all the streams that got the same hold or mark, with their ids as runs. The rules still judge each stream, and `LikeSpells` packs their changes as the tick is made. A shard unpacks only its own streams.
A stall of 10,000 streams is under 200 bytes, and `ManyStreamsTest.aStallOfAllStreamsIsLoggedOnce` passes.

**The log was the smaller part.** A profile of real nodes with only that change showed what feeds a stall. Each sign was a pass over all of a node's streams, on every voter and again on the leader, and signs pile up while ticks are slow.
So a tick now follows each such sign once however often it came, and the leader does the same. Whether a stream is live was found by its name, which was 17% of the leader's samples, and is now a set of ids.

Three nodes shared three cores, with 9,990 streams, a query on each and 300 requests a second. That alone took 2.3 cores. All nodes were then paused eight times for 1 s. Each row is one run.

| Build | A profiler takes the spare CPU | Acks in each 10 s after the pauses, of 3,000 | Ready after a full restart |
|---|---|---|---|
| Before | No | 2,839, 2,968, 2,984 | 68 s |
| Both changes | No | 2,833, 2,965, 2,956 | 58 s |
| Only the packing | Yes | 533, 692, 522 | 75 s |
| Both changes | Yes | 1,270, 2,317, 1,109 | 55 s |

So with CPU to spare no gain shows, except that the pauses put 2 MB on each disk where they had put 8. With none, the cluster was still not ready 30 s after them. The cluster that never became ready was not reproduced.

**What is left.** Each node still notes a stall for each stream, a few times a second. In the last row the holds' rules were 14 to 18% of the Java samples, and the windows 37 to 55%. To end that, streams would have to share one record, as weighed above.
