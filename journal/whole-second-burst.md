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

## The second look: a timeline of each second

With ticks every 5 ms the storm at 2M records/s took 5.4 of 8 Zen 3 cores, and a typical second's p99 was 140 to 155 ms. Temporary marks
noted when each second passed each stage, every task over 0.7 ms, each safepoint, and each thread's time on a core and waiting for one. The driver had 8 other cores, and a second
such run shared the machine. Each row is one run with a calm of 12 to 15 s. The cells are medians over its seconds of the second's slowest case, in ms.

| | Tick | Last partial sent | Last shard closed | Decoded, p99 | Slowest acceptance | Sum | Cores |
|---|---|---|---|---|---|---|---|
| 5 ms ticks | 3; 4 | 25; 25 | 65; 58 | 106; 83 | 57; 50 | 155; 139 | 5.4; 5.5 |
| 10 ms ticks | 3 | 20 | 43 | 58 | 44 | 105 | 4.3 |
| And all of the changes below, two runs | 3; 6 | 20; 21 | 40; 47 | 56; 63 | 45; 46 | 101; 113 | 4.4; 4.6 |

So on that machine nearly all of the gain is the [longer period](one-pace.md#why-5-ms-went). The same build's sum varied from 100 to 150 between runs, with no time stolen by the host, so
the smaller changes were judged on 5 cores of a Zen 5 VM, and by the stage that each should move.

| Change | Evidence |
|---|---|
| A large partial goes out shortly before its epoch ends, and a small one follows (`Workbench`). The lead was its usual size at 40 kB a millisecond. It is now at 25, since a busy node still missed the end | On two VMs, with and without: last partial at 10 and 19 ms, and 15 and 24; last shard at 34 and 50, and 51 and 59. On the 8 cores, 22 and 32, and 50 and 66 |
| HTTP threads leave 1 ms between polls (`SpacedPolling`) | Their wake-ups fell from 11,800 to 5,300 a second, and their CPU from 0.94 to 0.69 cores. The run without was slower all over, which may explain half of that. With 2 ms: 3,500 and 0.67 |
| All nodes send their batches 6 ms before a tick | Measured only together with the last. The disk threads went from 0.55 to 0.37 and 0.45 cores |
| Survivors are copied once less (`MaxTenuringThreshold=1`) | The longest pause in a storm was 16 to 18 ms in three runs of five, against 21 to 31. The median stayed at 10 |

### What did not help

| Tried | Outcome |
|---|---|
| ZGC on JDK 17 | Collapsed: 6.7 s on the 8 cores, and 9 s or more on two VMs |
| Generational ZGC on JDK 25 | No pauses, but a sum of 220 against 124 beside it. Its barriers and marking need cores that are not there |
| G1 on JDK 25 | 151 against 171 on one VM, and 223 against 209 on another |
| A young generation of 96 MB | Four times the pauses, and each as long |
| One of 800 MB | Two thirds of the pauses. Some still fall in every 5 s |
| Slices of 0.1 ms for the socket, disk and collector threads (`sched_setattr`) | 167 against 139 to 155 |
| `SCHED_IDLE` for computing and compiling threads | 194. The closes are on the path too |
| Saving a second's checkpoint 300 ms later | The save does take 17 ms of CPU among the last closes. But its sync holds up the log's whenever it comes, and we could show no gain |

### What stops 50 ms

| Part | ms | Why |
|---|---|---|
| Slowest acceptance, with no stall | 15 to 25 | A period for the batch, two syncs, and the next tick |
| What the second's worst stall adds | 20 to 25 | Three nodes make two pauses of 10 ms a second between them. And for 50 ms after each whole second, every core is busy |
| Tick, and the last partial | 20 | 3 to 5 ms of CPU. The 200 ms lane closes then too, and threads wait for cores |
| Merging and closing | 20 to 25 | 3 ms of CPU for most shards, and 7 to 11 for those with a query by meter |
| Spans, writes and decoding | 15 | Up to 4,800 sends, one for each subscriber and shard |

The first row and the CPU of the last three make about 45 ms with no pause and no wait for a core. So 50 ms needs a collector that never stops, and about twice the cores at the whole second.
The worst 5 s also always hold a second with a pause inside its close.

### What stops 2 cores

A profile of all three nodes, in cores, at 10 ms ticks on the 8 cores:

| Threads | Cores | Of which |
|---|---|---|
| HTTP | 1.3 | About half is the kernel: 20,000 requests, 20,000 acks, 6,000 progress lines and the results, each its own system call. On loopback a send also does the receiver's work |
| The loops | 1.05 | A fifth is the kernel. Applying ticks, of which the table of producer numbers is half, is a sixth. No other part has a tenth |
| Computing | 0.9 to 1.1 | Folding is 40%. Three replicas each merge, prepare and close every window, 13% each |
| Disks | 0.4 to 0.7 | The kernel, for about 900 syncs a second |
| Compiler and collector | 0.2 to 0.4 | |

Ticks every 25 ms took another 0.8 of a core off on the Zen 5 VM, against 5 ms, but put the slowest acceptance at 77 ms. The requests alone cost over a core, and would need a client that sends many
producers' requests at once. Having one replica close would save about 0.3, and give up failing over at no cost.
