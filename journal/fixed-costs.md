# What is left of a node's fixed cost

## The question

Three nodes on 8 cores should take 2.5 cores at 2M records a second, 1.0 under a light load of 100 queries and 10,000 records a second, and 0.25 when idle. Is there a lever in the runtime, the codecs, the timers or the disk?

## The figures

They are single runs on a busy Xeon VM with Java 17, after [the witness](witness-in-place.md) had become cheaper and with a profiler attached. The light and idle nodes shared 4 cores at the idle priority.

| Cores of three nodes | Loop | HTTP | Folds and windows | Disk and bulk | Collector | **All** | Compilers, besides |
|---|---|---|---|---|---|---|---|
| 2M/s, 12 to 18 s into the load | 1.06 | 0.75 | 0.75 | 0.31 | 0.05 | **2.9** | 0.3 |
| Light, 30 to 45 s into it | 0.59 | 0.11 | 0.10 | 0.18 | 0.01 | **1.0** | 0.6 |
| Idle, just after that | 0.15 | 0 | 0 | 0.06 | 0 | **0.22** | 0.06 |

So the light and the idle targets hold only once the compilers have finished, and **2M/s misses**. The compilers' tail is long under a light load, since a method that runs a hundred times a second is optimised only after one to three minutes.

## There is no lever

| Roughly, of all CPU | 2M/s | Light |
|---|---|---|
| Writing acks and results to sockets | 9% | 2% |
| Calls through interfaces that were not inlined, in hundreds of places, none over 0.2% | 3.3% | 4.7% |
| Syncs, with the witness | 3.5% | 5.7% |
| Writing to peers | 2% | 3.9% |
| Decoding and encoding records by reflection | 2.5% | 3.5% |
| Java's streams, and all that runs in them | | 4.4% |
| Reading the clock | 1.5% | 1.2% |
| Making lambdas, where the JDK's allocation was not inlined | 0.4% | 1.1% |
| Timing the pools' tasks | 0.3% | 0.5% |
| Asking how much of the disk is free | | 0.4% |

All that could be taken from the last six rows is about 0.1 cores at 2M/s, so none was built. The rest goes with the number of ticks and of requests, and only fewer or larger ones would cut it.

## A heap with room

One run at 28M/s had a heap of 4 GiB with 2 GiB young, against the usual 1,600 and 400 MiB. The collector took 0.17 cores, but its pauses were 20 to 70 ms. With the usual heap they are 8 to 15 ms at 2M/s, and the worst 5 s there is to fall to 70 ms.
So large a young generation also defeats `QuietCollector`, which makes at most 1 GiB of garbage: the first pauses under load took 22, 72 and 53 ms. The two runs had different rates, so they do not settle it, and the heap stays as it was.
The next step is three nodes in one cluster with 400, 800 and 1,200 MiB young.

## The limit at 28M/s

On this VM no core was idle: the nodes took 7.6 of 8, and accepted 13 to 27M records a second. So the earlier run that had two cores idle was not reproduced. For the storm's first 6 s the optimising compilers took 1.1 to 1.6 of those cores, after a calm of only 8 s.
Later the busiest node took 3.1 to 3.3 cores and the mean one 2.5. Folding was three quarters of the computing threads' time, and no loop was much over half busy.
