# The first seconds on one-core nodes

## The problem

24 one-core nodes held the shuffled storm under 300 ms on a quiet host, and failed the verdict on the calm: 373 to 431 ms, all in the load's first seconds. [The warm-up](warm-up-of-small-nodes.md) had been blamed, and no single cause found.

## The method

The runs are `bench storm --nodes 12 --core-each --rate 2.5e6 --shuffle --producers 250 --subscribers 300 --warmup 11 --seconds 1`, with 40,000 queries and the driver on two cores, beside other work on the same VM.
Each node had a sampling profiler and the collector's log, and each thread's time on a core was read ten times a second. Each row is one run, and none had a wrong or missing window.

| Build | The first four seconds' p99, ms | The calm's worst 5 s | The loop in the first second, ms of CPU |
|---|---|---|---|
| Before | 631; 639; 287; 485 | 635 | 360 |
| Second feeds wait, and a follower's index changes by its difference | 407; 389; 228; 201 | 389 | 228 |
| That and the touched pages, with two trials that were not kept | 907; 1,143; 627; 1,111, with marks | 1,103 | 265 |

## What they waited for

**Second feeds.** A subscription opened its second feed as soon as it had caught up. An idle node has room for all of them, so the whole crowd of subscriptions was set up twice, and the second time ran into the load.
That took about 65 ms of each loop in the first second, and 60 of each HTTP thread just before it. It also left no idle moment in which to collect what the subscriptions had made.
A second feed now begins after a random 8 to 16 s, as it would after its longest rest. The same crowd forms when a node is lost. The price is that a new subscription follows one node for that long.

Over half of that loop time was the replicas', which indexed all of a node's queries anew whenever it asked for a few more. They now index the difference. The two changes were not measured apart.

**Page faults in the first pause.** Registering 40,000 queries makes G1 grow the heap, since its pauses take too large a share of the time. The young generation then moves to the new pages, which [the first heap's filling](jvm-profiles.md) has not touched.
The quiet collections touched eden, but copied too little to touch the survivors' space. So the first pause under load did, and on most nodes within the same second.

| The first pause under load | Nodes | ms | Of that in the kernel |
|---|---|---|---|
| The heap had not grown | 2 | 8 to 12 | Up to 10 |
| It had grown | 10 | 21 to 61 | 10 to 40 |
| It had grown, and the quiet collections had ballast that fills that space | 5 | 10 to 18 | None |
| It grew again in or after the last quiet collection | 2 | 73 to 76 | 60 |

The ballast is kept for the third row. Its gain in delay was not measured alone, and the last row shows its limit: the storm leaves under 2 s between the registration and the load. A ballast's own pause is long enough to make the heap grow once more, which one of those two did.
The driver's heap grew likewise in its own warm-up, so it now collects once before the cluster starts.

The root is that the heap grows for time though its young generation is fixed. `GCTimeRatio` is at its least already. Next we would try `G1ExpandByPercentOfAvailable=0` again, with a `MinHeapFreeRatio` high enough to end the endless marking that it once caused.

## Tried and not kept

The third run above had both of the first two. Its busiest node was 80 to 98% busy for four seconds, and the run cannot say which trial or which page faults did that.

| Trial | Outcome |
|---|---|
| A new producer seeks a better home only after 5 s | No gain was seen |
| No shadows, third feeds or second feeds on one core | The same. On 24 nodes of the build before these changes, the calm had 555 ms with that and 439 without, in one run each. In both the first second waited for one node's fold, of 343 and 229 ms, which was not traced |
| No traps in optimised code (`PerMethodTrapLimit=0`) | On the engine alone, one node's first second took 96 ms of CPU and not 120, against 55 later. The rest is work that is done once, such as growing tables. Too little for a flag on all code |

## A wrong guess: the probe was the fault

Our first traces had loops that stood still for 40 to 350 ms at trivial lines, about once a second on each node, and 24 nodes had a calm of 983 ms. We suspected the host, page faults and G1's cards.
Native stacks showed threads spinning in `SharedRuntime::handle_wrong_method`. It happened only with `-Xlog:jit+compilation=debug`, which we had turned on to count compilations.

Our reading is that the optimising compiler marks a method's old code as unusable, writes the log's line, and only then unlinks that code. The line wakes the log's writer, which takes the core, and every caller spins until a thread of niceness 15 runs again.
**So do not log compilations on one-core nodes.** The same window exists without the log, but a profile of 12 nodes over 15 s showed none.

## A killed leader on measured time

[An earlier run](sick-machines.md#in-the-storm) cost 3 s when a node that led and took records was killed. We ran a shorter form of its command with `--fault-role leader` and a log of each wait, on three nodes and ten cores.
That run passed: results stalled for 198 ms, the worst second's p99 was 237, and nothing was held. So the 3 s is still untraced.

By reading, a hold runs to a whole second's end, and goes on unless every awaited producer has had a request accepted within the patience at that moment. Where acks take as long as that run's did, each miss costs a further second.
