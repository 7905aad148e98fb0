# The storm's driver at 20M to 40M records a second

The driver must not be what limits a run, and its producers must behave as separate gateways. All figures are from JDK 17 on a shared
32-core VM with a load average of 30 to 70, where CPU time repeats within about 10%.

## Where its time went

At 20M records/s against one real node it took 1.44 cores. By async-profiler:

| Work | Share |
|---|---|
| The client's request threads. Two fifths of it is `writev` and `read`, which on loopback include the receiver's side of TCP | 38% |
| `RowsWriter`: copying, finding the decimal scale, and packing bits | 24% |
| Making the readings | 17% |
| Timers, wake-ups and copies of bodies | 12% |
| Subscribers; the collector and compilers | 5%; 4% |

## What each change gains

No node could take 20M/s on the cores at hand. So the driver's producers ran on three pinned cores against a server on a fourth that only
acknowledges, after 10 to 20 ms. There were no subscribers. Each row adds one change to the row above, and the rows ran alternately.

| Change | ns a record at 20M/s, three runs | Mean | By itself | Lag's p99, ms |
|---|---|---|---|---|
| Before | 91.0, 92.4, 91.3 | 91.6 | | 2, 3, 4 |
| Each producer has its own connections and its own bound | 93.7, 103.0, 89.8 | 95.5 | +3.9 | 3, 5, 3 |
| One thread keeps all beats | 98.3, 90.3, 95.6 | 94.7 | −0.8, within the noise | 6, 4, 4 |
| Readings are made in short loops | 89.5, 85.8, 83.4 | 86.2 | −8.5 | 3, 3, 3 |
| Not kept: G1 does not refine cards concurrently | 77.1, 82.9, 77.7 | 79.2 | −7.0 | 3, 3, 3 |

Making readings alone fell from 7.3 and 8.2 ns a record to 5.1 and 4.4, so part of that row's 8.5 ns is probably noise.

At 40M/s the old driver took 55.4 and 49.5 ns a record, with a lag of 24 and 30 ms at p99. The new one took 58.2 and 55.6, with 26 and 66 ms.
That is no gain, in two runs each. Both offered all of the load on 2.0 to 2.3 cores, but three cores are too few to keep the lag low at that rate.

From the two rates, a request costs roughly 50 to 70 µs, and a further record 15 to 30 ns. So requests are most of the cost, and I was wrong to
expect the timers to be a large part of a request's. The pacer stays because it wakes at the start of the millisecond in which a request
is due, with no shared queue. What is left is in the kernel, the client library and `RowsWriter`, which are the product's own.

The flags for G1 were left out. They move work into the driver's pauses, which count in every delay, and later JDKs have dropped them.

## Separate gateways

Producers shared a pool that opened 16 connections at a time for each thread and node, up to 4,096 in all, and a bound of 6,000 requests.

| Option | Result |
|---|---|
| Raise the client's budget | Not tried. The 16 at a time would remain, and producers would still take each other's idle connections |
| A client for each producer | Not tried. It needs 1,000 threads |
| Own connections with no budget, and 500 ms of requests out | **Failed.** One cold node stalled. Results then came 20 to 40 s late, and its metrics could not be read. The producers may open over 10,000 connections, and the node takes half of its 20,000 open files, so I infer that it refused new ones |
| Own connections, and 300 ms of requests out | Chosen. It allows about 7,000, close to the old bound |

Own connections cost more while the driver is cold. With its warm-up turned off and one core, the calm's lag had a p99 of 5.4 s against 3.2, in one run each.

No request holds two producers' records, and no connection carries two producers' requests. `BodyEncoderTest` pins one seed's bodies and queries to
checksums taken from 0.3.0.
