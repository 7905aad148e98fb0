# The wait at each second, and what makes it worse on busy cores

## The problem

The storm passed at 2M records/s with a p99 of 136 to 188 ms, against a target of 100, and failed at 20M. Most windows end on a whole
second, so the p99 is in effect the last row of the worst second, plus the longest that any request of that second waited to be accepted.

Temporary marks timed each stage of each second. The figures here are medians over 24 seconds of each second's *slowest* case, in ms,
from single runs of 3 nodes on 8 cores with a 30 s calm. Other work kept the VM's load average between 10 and 140, and the same build's
medians moved by a third with it. So only large differences mean anything. Current figures are in [docs/performance.md](../docs/performance.md).

| At 2M/s | Tick | Partials sent | Windows closed | Written | Decoded | Longest wait to be accepted |
|---|---|---|---|---|---|---|
| At the start | 4 | 20 | 48 | 84 | 86 | 71 |
| Sockets read every millisecond | 3 | 17 | 42 | 58 | 62 | 39 |
| And 10 ms ticks, and first-turn pieces first | 2 | 16 | 43 | 59 | 63 | 32 |

## What helped

| Finding | Change | Effect |
|---|---|---|
| A node saw a request at most 40 ms before it was accepted, but the driver saw 71. Netty runs queued tasks for up to a second before it reads a socket, so requests lay unread while results were written | Event loops read after 1 ms of tasks | The table above. We had fixed this for the node's loop and the client, and forgotten the HTTP threads |
| A record waited up to 20 ms for its tick | Ticks every 10 ms, while records flow through at most five nodes, none with a backlog or only one core | 7 ms, for about 0.3 core. An idle cluster pays nothing |
| At 20M/s, pauses of 240 to 360 ms. G1 grew the heap after each marking cycle, and touched the new pages inside the pause | `MinHeapFreeRatio=10`; batches leave the cache after 150 ms and not 400, so fewer are promoted | Those pauses fell to 5 to 28 ms, and a node from 2.7 to 1.8 GB |
| On busy cores every folder joined, since jobs looked slow and a folder idled until the loop had heard of its last job. Twelve partials a second then made the cores busier | A folder holds up to 8 jobs, and another joins only for CPU time that one cannot give | At 12M/s: 3 partials and not 10, merging 190 and not 330 ms a second, the worst 5 s 321 ms and not 3,503 |
| At 20M/s one second in ten was far worse. We blamed the storm's move to a new region, which has the same period. It was the checkpoints: all 24 at once, and then the cut had the log's writer unlink 1.4 GB while syncs waited 300 ms | Partitions save a second apart, and a large file's last close is left to another thread | The worst 5 s at 20M/s from 4,799 to 237 ms |
| In about one second of five, finishing partials took twice the CPU. A query that joined any ladder closed the entries of all 40, and the new ones hashed their groups | Only entries whose links have changed are closed | 21 to 34 ms in every second, where it had been up to 64 |
| Each request woke the loop: 0.09 core a node | While requests keep coming, the loop looks for them each millisecond | 0.04 core |

## What did not

| Tried at 2M/s | Decoded + wait | Nodes' cores | Beside it |
|---|---|---|---|
| Ticks every 5 ms, batches every 4 | 68 + 34 | 3.9 | 63 + 32 on 3.3 |
| One round of batches for each tick, timed to arrive just before it | 77 + 42 | 3.4 | 80 + 36 on 3.6. A slow sync then misses a whole tick |
| Four HTTP threads and not two | 74 + 41 | 3.8 | 72 + 38 on 3.6 |
| ZGC on JDK 17 | 101 + 42 | 3.9 | the same |
| G1 on JDK 25 | 76 + 38 | 3.6 | the same |
| Generational ZGC on JDK 25 | 86 + 44 | 4.0 | the same |

Keeping a range of keys until it is 32 times too sparse, and not 8, changed nothing. Adding folders sooner, at half a core each, made one run at 25M/s
far worse, though the box was busier too. A niceness of 0, 10 or 12 for computing threads, in place of 5, made no difference that the noise did not hide.

Text bodies miss only in a storm's first seconds. We suspected recompiling, and forbade the compiler to leave out unseen branches
(`PerMethodTrapLimit=0`). CSV then passed at 268 ms and NDJSON failed at 387, both within their usual spread, and registering took 3 s and not 2.

We guessed that pauses made the tail, and so expected ZGC to win. They add 5 to 10 ms. A trace of every task showed the real cause: a
close that needs 5 to 8 ms of CPU took 10 to 30 ms, waiting for a core.

Two ideas were dropped on paper. Stamping a tick's records with the start of its interval would take 10 ms off the measure and nothing
off any user's wait. Summing a block by feeder before matching would spare three lookups and one sum of four, which by the profile is an eighth of folding.

## Where the time goes now

In the first 100 ms of a second, a node spends about 7 ms of CPU finishing its partial, 16 merging and 18 closing (with the second turn's
share), 17 rendering JSON, and 9 in the kernel's sends. These steps follow one another.

At 12M/s on busy cores a node used 1.85 cores:

| Threads | Cores | Of which |
|---|---|---|
| Computing | 0.62 | Folding 0.39. No method has over an eighth |
| HTTP | 0.46 | The kernel 0.27, mostly 6,700 acks and some thousands of result and progress lines a second, each its own send |
| The loop | 0.43 | The kernel 0.10, applying ticks 0.08, the rest spread thin |
| Disk | 0.22 | The kernel 0.16 |
| Compiler and collector | 0.12 | |

So about 3 of the 8 cores go to the storm's 20,000 requests, 600 subscribers and 140,000 rows a second, whatever its rate. Flink's job
has none of these.

A burst of 5,000 new queries takes about 65 ms of each voter's loop, and 90 ms of its folders together, a third of that in comparing plans. Ticks stood
still for 150 ms meanwhile, which takes the others' p99 past 300 ms. Applying a large request a piece at a time was not tried. An idle cluster
rose from 0.23 to 0.32 cores over the same span of work, and was not profiled.

## A node that returns

A restarted node took its share of first turns and of producers as soon as it was ready, with its code not yet compiled, and moments
over 300 ms recurred for up to 9 s. Now it closes windows in the last turn for 20 s (`WarmUps`), and the client's producers go back to it
over 20 s, few at first. Real work then warms it, and nobody waits for that.

**It did not meet its aim.** In one run of 3 nodes the return stalled results for 265 ms, and p99 was back in 4.2 s. But with five nodes and a
fault every 12 s, on a slower VM, returns stalled results for up to 1,563 ms, where the worst before these changes had been 473 ms. Only returns from a pause of the
leader or an owner improved, from 5 or 6 s of spikes to 2. We do not know whether the rest is this change, another, or the host: the two versions
were not run side by side. With faults that close, two or three of the five nodes count as warming at once, so a cold one can still come first.

A rehearsal on made-up records was the other way. It would cost every start seconds, and teach the compiler the wrong queries.

Giving folders jobs in advance broke a simulator test, rightly. A node whose jobs took 300 ms hid them in its folders, looked idle, and
kept folding, which made everyone's results 3 s late. Counting those jobs' age for admission made it refuse records instead. The age now
counts only for routing, and two jobs over 100 ms in a row are believed at once (`FoldPace`).
