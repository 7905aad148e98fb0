# JVM flags, and a launcher that runs from a copy

All figures are from JDK 17.0.15 on a shared 32-core VM whose load average was 25 to 50, so small differences mean nothing.

## The collector of a large node

Every stage waits for its slowest node, so pauses add up. One storm each: 3 nodes on 3 cores, 400,000 records/s, 5,000 queries, 8 s
of calm and 10 s of storm. The seeds differed.

| Collector | Nodes' cores in the storm | Ack p50 / p99, ms | Safepoints, sum / longest, ms | MB a node | Storm |
|---|---|---|---|---|---|
| ZGC | 2.43 | 24 / 124 | 284 / 56 | 1,224 | Passed |
| ZGC, soft limit of 1 GB | 2.37 | 24 / 138 | 370 / 51 | 1,056 | Failed |
| G1, 8 ms goal | 2.97 | 35 / 108 | 1,465 / 108 | 327 | Failed |
| Shenandoah | 2.98 | 67 / 226 | 398 / 52 | 819 | Failed |

ZGC was the first choice, and spent the least time stopped here. But the evidence is weak: the cores were nearly full, and no
collector kept every safepoint under 10 ms. ZGC also took almost four times G1's memory, and with half of a 125 GB machine as its
heap, it warned that Linux allows too few memory mappings.

The baseline changed to G1 with huge pages and a 20 ms goal. On the full storm with 3 nodes on 8 cores, ZGC used 7.2 cores with a p99
of 920 ms, and G1 4.5 cores with 260 ms, though the two runs differed in warm-up too. The aim of pauses under 10 ms is not met.

At 10M records/s G1's pauses were 40 to 130 ms. It answered slow collections by growing the heap, each new page cost a fault in the
host, and that made collections slower. These flags brought them to 8 to 15 ms:

| Flags | Why |
|---|---|
| A pre-touched starting heap, with a quarter of it young | Pages are paid for at start, which adds about 2 s |
| `GCTimeRatio=1` | The heap grows for live data, and not to make collections rarer |
| `MaxTenuringThreshold=3` | What outlives a few collections is window state, and is not worth copying again |
| `ActiveProcessorCount` near the node's share | Three nodes that each counted on 8 cores spent 9 s of CPU in 30 s in collector threads |

Two more groups were added together with other changes, so their own effect is not known. Smaller inlining limits are meant to
shorten the warm-up: the compiler had taken 0.9 core a node for over 20 s, and afterwards about 10 s of CPU in all. A niceness of 5 for
computing threads is meant to let sockets and disks go first.

## Small nodes

Forty idle nodes had 17 threads and 50 MB (PSS) each, although they used a class-data archive. We had assumed that JDK 17 maps the
archive at a fixed address. A node's memory map showed that it had been moved, which makes its pages private.
`-XX:ArchiveRelocationMode=0` brought a node to 34 MB.

A small node plans on 64 to 256 MiB but may grow to 768 MiB, because any node must take a 32 MiB SQL request.

## Client start-up

`millrace status`, median of five, without the launcher's own work:

| Flags | ms |
|---|---|
| Defaults | 504 |
| Serial collector, quick compiler only | 432 |
| And a class-data archive | 273 |

The archive's class list comes from a rehearsal after each build, which runs a node and the client commands in one process.

## Where builds go

Running from `target/` would let any Maven run replace jars under live nodes. File times cannot say whether a build is current,
since copying a tree changes them. So the launcher names each build by a checksum of the sources, and compiles a copy of them. The
price is a full build for every change: 12 s on four cores, with the rehearsal and the archive.

## Finding a cluster's processes

A pid in a file may have been reused, and is missing if `cluster start` was killed just after it started a node. So each node
carries its folder and id on its command line, and `start` and `stop` look for that.

## Inlining

The optimising compiler's work grows with what it inlines, and most of a node's code is deep chains of calls that wait for memory anyway. The engine's inner loops are the exception. No directive sets these
limits for one package alone. The figures are ns a record in `EngineBenchmark`, two runs each.

| `MaxInlineLevel`, `FreqInlineSize`, `InlineSmallCode` | The storm | Alarms | Joins | A new cluster |
|---|---|---|---|---|
| 9, 150, 1000 | 93; 104 | 147; 152 | 341; 357 | 461 ms after a warm-up of 25 s |
| **5, 150, 500** | 100; 105 | 148; 177 | 348; 387 | 203 and 228 ms |
| 4, 60, 500, on another machine | 159; 115, against 83; 89 | | | Warm soonest |

So about 5% of the engine's speed pays for the [cold start](warm-up.md#how-long-it-must-be).

## A node on its own machine

`millrace node` let G1 size its heap, and so missed what `cluster start` had learnt. On 24 machines at 10M records/s, a pre-touched heap with a fixed young generation and a tenuring threshold of 1 cut the longest
pause from between 30 and 60 ms to 13, and the p99 from 177 to 130, in one run each. That run had 4 GB with 64 MB young. Where nodes hold all the shards, so small a young generation only makes
[more pauses](whole-second-burst.md#what-did-not-help). So the launcher gives a lone node the sizes of `cluster start`, within a tenth of the free memory, unless the user sizes the heap.

## Three nodes on two or three cores

A laptop's cluster was worse than 0.1.0's. On 2 cores of a VM, at 200,000 records/s with 5,000 queries, results were 19 s late against 2.8 s. The optimising threads of three nodes took the cores that the work needed, and never finished.

With no more cores than nodes, `JvmProfile` now uses only the quick compiler. These are p99s in ms, from single runs on a busy machine, so only their order means anything.

| Cores | Release 0.1.0 | Only the quick compiler |
|---|---|---|
| 2 | 509, on 1.98 cores | 154, on 1.44 |
| 3, a new cluster | 4,671 | 124 |

The price is a lower highest rate on such a cluster, which we did not measure. On 8 cores the same choice [costs half as much CPU again](warm-up.md#how-long-it-must-be). Scenarios that pin each node to a core of its own keep the optimising compiler for the engine.

## Pauses that grew the heap

On 48 two-core VMs, 17 nodes paused for 390 to 980 ms during one registration. Its many collections had made G1 grow the heap by 300 to 600 MB, and `AlwaysPreTouch` touches new pages inside the pause.

| Option | Outcome |
|---|---|
| Grow a region at a time (`G1ExpandByPercentOfAvailable=0`) | No long pause, but a heap that was half full was marked without end, with mixed pauses of 20 to 68 ms |
| **Touch only the first heap, by filling it with arrays (`FirstHeap`)** | The same run grew from 800 to 1,384 MB, in pauses of 39 to 67 ms that were like their neighbours. So `MinHeapFreeRatio` could rise to 30 |

Remark took 30 to 60 ms, and takes 1 to 3 without class unloading. A full collection at the end of the warm-up frees about 250 MB in 100 ms, and is left out if records are coming or the node holds much.
A lone node's first heap is now up to 1,600 MiB, or a sixth of the free memory. Its young generation stays at 100 MiB a core: with 400 MiB, two cores paused for up to 180 ms while registering.

`-XX:-UseProfiledLoopPredicate` and `-XX:-UseTypeSpeculation` remove two common kinds of trap, and `SweeperThreshold=10` most of the sweeper's tenth of a core. They were not measured apart from the [warm-up's changes](warm-up.md#what-the-warm-up-missed).
