# A node that says it is ready is warm

## The problem

A new cluster's first 20 s had a p99 of 1.7 to 4.5 s, and a returning node stalled results for up to 1.6 s. Java interprets code until it has run
often, then runs a slow profiling form of it while the optimising compiler works through a queue. Under a load that needs half the cores when warm,
that is an overload.

0.1.0 gave a returning node less work for 20 s. That needed a state in the view and another in the client, and did nothing for a new cluster.

## Options

| Option | Outcome |
|---|---|
| Less work for a cold node | No help when all are cold |
| A newer JDK's cache of profiles | Needs 25, and was measured to add little to that JDK alone |
| Calling the engine on made-up rows | Leaves out sockets, HTTP, Raft and delivery, which are over half of the CPU at 2M records/s |
| A made-up stream in the real cluster | It would be in the log, on other nodes, and in `status` |
| **Three throwaway nodes in the node's own process, driven through the client library** | Every path is the real one. Chosen |

The real node starts first, and only its readiness waits. Warming up before starting would keep a voter away for 8 s more at every restart, and add
that to the outage after a power cut.

The throwaway nodes of a secure node use its certificate and a random token. Plain listeners on loopback would have been a way in for any local user.

## Figures

Three nodes on five cores of an 8-core VM with the driver on the other three, 40,000 queries, a calm of 400,000 records/s. The figure is the p99 of the calm's
worst 5 s, in single runs. VMs of the same type differed almost twofold in CPU for the same storm, so only rows of one VM compare.

| VM | Nodes | Driver | p99, ms |
|---|---|---|---|
| A | Cold | Cold | 4,127 |
| A | 8 s warm-up | Cold | 1,239 |
| A | Had just run a whole storm | Cold | 583 |
| B, JDK 25 | Cold; 8 s warm-up | Cold | 4,671; 1,687 |
| B | 30 s warm-up | Cold | 1,791 |
| C, the quickest | 8 s warm-up | Warm | 299 |

## Wrong guesses

We took all of the first seconds' delay for the nodes'. The third row shows that a cold driver alone misses the bound, since it decodes 135,000 rows a
second. It now runs a small storm on throwaway nodes of its own first. The cluster under test gets none of that.

We expected a longer warm-up to close the rest of the gap. It did not. Our reading is that what remains is code which is thrown away and compiled
again when real queries take a branch that the made-up ones did not, but we did not confirm that from the compiler's log.

Forbidding the compiler to leave out unseen branches, lowering its thresholds and lowering its threads' priority were each tried on six VMs. The
differences between the VMs hid any effect, except that all three together cost 40% more CPU in the storm on the quickest.

## Why a new cluster still stalled

With credit and the quicker pace, the calm's first seconds were again 6 to 13 s late. We sampled every thread's CPU time and every node's metrics once a second,
with three nodes and the driver sharing an 8-core VM.

| Cause | How it showed | Change |
|---|---|---|
| The warm-up was far too short | The optimising compiler needs about 22 s of CPU for a node, and got under 4 in the 8 s, half of which went on starting the throwaway nodes. It then took 1.5 cores or more throughout the calm. After 24 s it took 0.5, so the made-up load does reach the right code. With no optimising compiler at all, 6,431 ms became 1,135 | The warm-up lasts until the compiler is mostly idle, and at most 25 s |
| Folders had not learnt the queries | They learnt 128 changes a tick, and idle ticks are 50 ms apart, so 40,000 took 15 s. The first batches waited for the rest, for up to 1.6 s | 4,096 for a tick with no batches |
| Reruns piled on | With 100 ms waits on every loop, each node took the others for stuck. One reran 27,000 to 50,000 rows a second while it accepted 4,000 to 14,000 | A node allows others what its own folds take. In a run as starved, a node reran rows in at most two of its first 11 s, and 7,764 at most |
| Producers shunned a node | The client kept most away for 20 s from a node that had been unwell for 2 s, and a starved node's readiness comes and goes. One node had a sixth of the records long after it was well. We did not trace that to this rule alone | The rule is gone, since nodes now warm up first |

The figure is the p99 of the calm's worst 5 s, in ms, from single runs of `bench storm --warmup 10 --seconds 3 --seed 5`. The price is a later start: three
nodes on 8 cores use all 25 s, and a lone one was ready after 18 s.

| VM | Before | With the first, third and fourth changes | With all four |
|---|---|---|---|
| D | 6,111 | 3,967 | 1,871; 835 |
| E | 6,303 | 2,287 | 923; 811 |
| F | 9,407 | Not run | 1,031 |
| G, the slowest | 12,991 | 2,479 | 1,823 |

**That is still over the bound of 300 ms.** What remains is the first two seconds. On E the nodes wrote alerts a mean of 80 to 140 ms after their epochs' ends, and refused
nothing. But the driver opened some 3,000 connections in the first second, when only half of the records that were due got in, and the compilers took 2 to 3 cores again.
We did not separate those two. Registering 40,000 queries can also get one node judged slow, which keeps records from it for 10 s.

### Guesses that were wrong

- **That credit starts too small.** Starting at 2,000 KiB instead of 256 gave 1,727 against 1,871 ms on D, and 939 against 923 on E, so it stays. Before the other changes,
  holding credit at 4,000 KiB helped on one VM and not on another. Low credit was mostly a result: late shards halve it, and they were late for the reasons above.
- **That a longer warm-up cannot help,** as we had concluded from VM B. With the other changes but only 8 s of it, G still gave 12,095 ms.
- **That fewer reruns would be enough.** With them all but turned off, D gave 6,431 ms: results followed their windows sooner, but few more records got in.

### A starved cluster at 10M records a second

Three nodes had five cores and the driver three. The figures are millions of records accepted a second, each the mean of three one-second samples of one 15 s storm.
Release 0.1.0 has no warm-up. On D, E and F, this build's credit started at 2 MiB.

| VM | Release 0.1.0 | With all four changes |
|---|---|---|
| D | 2.3 | 5.8 |
| E | 7.3 | 5.6 |
| F | 0.3 | 2.4 |
| G | 1.4 | 2.9 |

So it now takes more than 0.1.0 on three VMs of four. A node whose warm-up is cut short still takes very little while it is cold.

## What the first two seconds were

We sampled each thread's time on a core and waiting for one, and traced single slow requests through the client. Unless a VM is named, the nodes share 8 Zen 3 cores and the driver has 8 others.

| Cause | How it showed | Change |
|---|---|---|
| A node accepted one connection for each poll | With no optimising compiler at all, only the first two seconds were late. Requests that were due in the first 100 ms took 1.7 s, and those of 200 ms later took 0.3. Each slow one was the first on a new connection. Netty's epoll listener stops after an accept that does not "fill its buffer", whatever the limit that we had raised | `respectMaybeMoreData(false)`. On two VMs the slowest acceptance of the first second fell from 900 ms to about 150 |
| The warm-up's load starved the compilers | On 5 cores the load took 4.3, and they had 0.7 | Rounds every 20 ms and not 2, with fewer rows and queries. Subscriptions come and go, since a first window takes paths of its own |
| The optimising compiler had too much to do | In the first second of real work it took 3.4 cores after a whole warm-up, and a close that needed 4 ms waited 100 | [Less inlining](jvm-profiles.md#inlining): 1.5 and 1.6 cores |
| Registering the queries slowed the pace | The first records met 50 ms ticks | [25 ms at most](one-pace.md#why-5-ms-went) |
| The first partial is the costliest | 22 to 27 ms of CPU, where later ones take 5 | It too goes ahead of its epoch's end |
| The driver's compilers worked on server code | Its throwaway nodes were in its own process | They are processes |

Linux also stalls a process each time that its table of open files doubles, so nodes and driver fill theirs once beforehand. That was reasoned, and not measured apart.

### How long it must be

The p99 of the calm's worst 5 s, in single runs, with the accept mended. Release 0.1.0 is ready after about 6 s, so 12 s of warm-up is the most that would keep within 10 s of it.

| Warm-up | Also | ms |
|---|---|---|
| 10 s | The least inlining | 1,023; 1,095 |
| 10 s | The same, with one optimising thread and not two | 671 |
| 12 s | | 1,647; 3,103 |
| 12 s | Afterwards, all nodes' optimising threads held to one core | 559 |
| 12 s | Computing threads at no lower priority than the compiler's | 397 |
| 25 s | The earlier limits on inlining | 461 |
| 25 s | A young generation of 1 GB, so a first pause of 90 ms | 919 |
| **25 s** | | **203; 228** |

A node needs about 2 s of CPU to start, 5 for the quick compiler, 5 or more for the load and 15 or more for the optimising compiler. Three nodes cannot get that from 8 cores in 12 s. What is left is compiled
beside the first real work, which itself needs half the cores. Real queries threw away only about 10 compiled methods a second, so our earlier guess was wrong: the code had simply not been reached in the queue.

So **the two aims conflict, and we kept the delay**. With one or two cores no bearable wait is enough, and the warm-up stops after 10 s.

| Also tried | Outcome |
|---|---|
| Only the quick compiler | About 210 ms from the fourth second on, but 6.9 cores in the storm against 4.5, and it fell behind |
| The optimising compiler for the engine alone | 6.2 cores against 5.7 |
| Compilers at a niceness of 10 from the start | The warm-up's own load starves them. They still took 1.8 cores 15 s into the real work |
| The optimising threads at 19, or `SCHED_IDLE`, once warm | They still took 2.3 cores at 19. `SCHED_IDLE` left the storm on 7.5 cores |

## Keeping the compiler out of the first work

Even after 25 s, the first real second gives the optimising compiler a queue, and the three nodes' six threads then hold most of the 8 cores. A lower priority does not help, since a waking thread still
waits for a core that one of them has. So once a node is warm, `CompilerCores` moves those threads to the last quarter of its cores with `taskset`. Nodes that share cores share these too.

The figure is the p99 of the first second with records, in ms, from single runs with nothing else on the machine.

| Warm-up | The optimising threads | ms |
|---|---|---|
| 11 s | On one core for good | 612, and slow for 25 s |
| 11 s | On one core, until 24 s of compiling | 1,120, with a noisy host |
| 11 s | On two cores, likewise | 362, then 229 and 149 |
| 16 s | On one core, likewise | 337 |
| 25 s | Free | 386, then 181 |
| 25 s | On one core, likewise | 214, then 158 |

We kept 25 s, with two cores of eight. `-Dmillrace.warmUpMs=11000` is the other side of the trade: ready within 10 s of release 0.1.0, and one second over 300 ms. On VMs that gave the nodes 5 cores, 11 s was much
worse than 20 or 25 whatever the compiler's cores, and confining it for good slowed the recovery. That is why it is let go.

| Also tried, at 11 s | ms |
|---|---|
| A load of more and smaller requests, to reach the way in sooner | 765 to 2,054 |
| Keeping the optimising compiler off the SQL compiler | 1,457 |

## Two more things that a warm-up must cover

**Subscribers left healthy nodes.** A subscriber leaves a node whose progress is overdue. A new cluster's first collection takes 45 to 90 ms, so hundreds left at once, and their new subscriptions made the next node late.
A subscription now has twice the patience for its first 10 s. An older one still leaves after a pause of about 75 ms.

**The first Raft snapshot** came 45 to 50 s after the first records, on all voters at once. It threw away 34 compiled methods and encoded 40,000 queries in the interpreter, which made one second 250 to 400 ms late.
The throwaway nodes now take a snapshot, and each voter has its own interval (`Tuning.forNodeAt`).

## Nodes of one core

`slow-subscribers` runs 24 nodes of one core each, and misses its bound. In one run with 11 s of warm-up, the calm's worst 5 s were 6,847 ms and the storm's 371, with nothing wrong or missing. We did not run it without the stalled readers,
so their part of the 371 is not known. The calm is the cold start again: the load, both compilers and the real node share the one core.

| One core a node, on a busy machine | The calm's worst 5 s, ms |
|---|---|
| 11 s of warm-up | 787 to 1,591 |
| 11 s, with only the quick compiler | 497 |
| 25 s | 357 |

None holds 300 ms, and 25 s would make every small machine wait nine times as long as 0.1.0 did. So such nodes keep 10 s.

## A restarted voter's replay

A restarted voter applies every Raft entry since its last snapshot, and `Applier` puts a task for each on the loop's one queue. On a busy machine that was 3,400 tasks of 1 to 2 ms in cold code, and requests waited 5 s behind them.
The node is not ready meanwhile, but a client that still sends to it waits. **This is not mended.** Feeding the loop one entry at a time would let other tasks pass, but they would then see an older state than they do now,
and we have not checked that all of them may.

## With the flat engine

The warm-up now opens connections all along, and has a few queries with measured time, joins, ranking and other aggregates. Neither change was measured by itself.

A node optimises about 6,000 methods, a third of them after it is ready. Few are thrown away: about 100 in the first 6 s of load. Those seconds also have two or three pauses of 35 to 65 ms on each node, which copy what registration left.
These are single runs of `bench storm --rate 20000000 --warmup 8 --seconds 6` on 8 cores of a busy machine.

| Flags | The calm's worst 5 s, ms | The storm's | Compilers' cores in the calm |
|---|---|---|---|
| None | 381 | 236 | 1.42 |
| Four optimising threads, whose queue neither drops tasks nor raises the thresholds | 559 | 321 | 1.67 |
| No optimising of the SQL compiler, Raft, controllers or Java's streams | 351 | 239 | 1.48 |

Neither is a gain, so the flags stay. Collecting between registration and the first records, and an AOT cache, are still to be tried.

## What the warm-up missed

We profiled the warm-up itself, and read the compiler's log of the traps that real work hit.

| Cause | How it showed | Change |
|---|---|---|
| On one core it sent almost no records | Starting three nodes and registering 1,400 queries took 8 of its 10 s | Records begin after 100 queries. It goes on after the node is ready, until the cluster's first record |
| Branches that it never took | The first requests threw away most of the way in: a stream with no joined table, pipelined requests, a connection that moves to the producers' thread. Long windows and closing the throwaway nodes did the like | It has all of those, and new streams, restarts, alarms and measured time |
| The load took half the cores | The optimising compiler had 35 to 45%, and had not reached most of `routing` by 25 s | The load runs at a niceness of 10, and the compiler at 0 until the node is ready and then at 5. Requests are more and smaller |
| Registration's survivors | Pauses of 40 to 70 ms in the first second of load | `QuietCollector` brings two young collections on while no records come. The first pauses under load were then 9 to 21 ms |

The p99 of the calm's worst 5 s, in ms, on a 32-core VM with the two builds in turn. The last two rows' clusters ran side by side, and the first of each three runs had a noisy host.
The second build had neither the third change nor the alarms.

| Cluster | Before | After |
|---|---|---|
| 24 nodes of one core, 10M/s | 9,663; 6,687; 7,583 | 5,695; 1,399; 3,631 |
| Three nodes on 8 cores, 20M/s | 743; 539; 437 | 567; 409; 227 |
| The same, 5M/s | 463; 391; 1,127 | 355; 223; 176 |

The third change by itself took one node on two cores from 142 to 116 ms, and its optimising compiler in the first two seconds of load from 1.4 s of CPU to 0.8, in one run each.

| Also tried | Outcome |
|---|---|
| Going on after readiness, at a low priority alone | Its many threads outweighed the one that compiles SQL, so the 24 nodes above took 24 to 29 s to register, and not 9. That also gave them longer to warm up. It now pauses while the real node computes |
| No traps at all (`PerMethodTrapLimit=0`) | More compiling, and a calm of 551 ms against 395 |
| Profiling at once, however long the queue (`Tier3DelayOn`) | No gain |
| Lower thresholds on one core | 201 ms against 182 |
| The warm-up's classes in the class-data archive | Only 5 MB more, for several seconds more of each first run |
| Making a stream's folders before its first batch | Their syncs take only 2 to 7 ms, so it was not built |

What is left of the first second is mostly its first 100 ms, when 1,000 producers connect and the slowest waits 120 to 250 ms. No thread of a node is saturated then, and the driver throws no code away. We did not find where the rest is waited.

## An AOT cache

On Java 25 the launcher trains one on 10 s of the warm-up's load. One node on two cores then compiled about 2,300 methods a second in its first four, against 1,500, and its compilers took 0.42 and 0.43 of a core in the calm,
against 0.54 and 0.60. The runs without it also lacked the third change above, and **the delays showed no gain**: 162 and 371 ms against 232 and 168.
Making it takes 26 s against 12, and it slows `millrace -V` from 0.35 to 0.47 s, so only commands that start nodes use it.

Our first runs with a cache seemed to gain, though Java had refused it: `-XX:-UseTypeSpeculation` changes `TypeProfileLevel`, which the cache must match.

## Where it stood in 0.5.0

On 8 cores of a busy machine, one run at 20M/s passed the whole verdict, with a calm of 257 ms and a storm of only 3 s. Calms at 5M/s were 277 and 293 ms. **`--mix assets` at 2M/s still misses**: 417 ms before the warm-up had alarms and 551 after, against 3 to 5.8 s at first.
Eight one-core nodes had 843 ms, with marks.

[Small nodes](warm-up-of-small-nodes.md) have since had theirs rebuilt.

## Measured time

The warm-up gave measured time one request of 100 scattered rows at a time, and none of the commonest kinds of window. So that code was cold when a storm came, and on two-core machines cold code is enough for a collapse: the cores fill, and the optimising compiler never gets any.
Now every kind of window is also defined on a stream with stamps, at half the number, a third of the producers send to it, and its delay is not whole seconds.

| 48 new two-core nodes, measured time, 2M to 10M/s, on the same hosts | The calm's worst 5 s | The storm's | Cores that folded in the storm | Late records |
|---|---|---|---|---|
| Before, at bd9905ec | 3,487 ms | 27,007 | 11.5 | 90M of 440M |
| After | 643 | 435 | 5.1 | None, and no marks |

Each is one run. The warm-up lasts no longer than it did, so arrival time has less of it. [The runs on fleets](the-storm-on-fleets.md) have both kinds afterwards.
