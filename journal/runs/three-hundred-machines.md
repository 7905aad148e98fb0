# The brief's 300 machines

## The question

Does the storm, from 2M to 10M records a second, pass its verdict on 300 two-core machines, and stay under 500 ms when a rack is lost at the peak? If not, which stage is late?

One 32-core machine cannot say. It holds 24 one-core nodes, which is too few for reducers (32 folders) or for the tree's second level (256 members), and its links have no delay.
The simulated storm passes on 300 nodes, but has no compilers, collectors, HTTP or noisy hosts, and a window waits for the slowest of 300 real ones.
A smaller fleet would not do, since that tail and the second level are what is in doubt.

## The first run, at 6946516c

The machines were shared cloud VMs (AMD EPYC, two cores and 8 GiB), in 30 racks of ten. Their traffic passes through tunnels on the same cores. A round trip took 2 to 3 ms,
and 20 ms to a peer that had not been spoken to lately. A few hosts lost over a third of their time to other guests. Four drivers of six cores shared the load. Nodes had default
settings and a log of collections. Each column is one run.

| | New cluster, 60 + 30 s | The same nodes again, 10 + 45 s |
|---|---|---|
| Records accepted | All 420M | All 470M |
| Windows checked; wrong or missing | 2,473,141; 0 | 1,611,896; 0 |
| The calm's worst 5 s, ms | 5,855 | 3,119 |
| The storm's worst 5 s, ms | 767 | 963 |
| Ack p50; p99, ms | 45; 100 | 53; 271 |
| Windows with `gap` | 1,225,558 | 1,405,955 |
| Nodes that folded | 221 | 279 |

Both failed. In the second, the leader's rack was frozen 24.9 s into the storm. The seconds from the 24th had p99s of 971, 859, 515, 357 and 210 ms, so that missed too.

The median host was 20% busy in the storm, and in the first run's storm no pause of a host or a collector passed 50 ms. So the delay was ours:

| Seen | Read as |
|---|---|
| The tick that ends an epoch came after 20 ms at the median, and 278 at p99, with no election | Windows are held for the last of 300 nodes to vouch. The fleet made 100 to 1,000 TCP retransmissions a second, so some connection is nearly always late |
| The leader changed six times in the first run, and nearly every node with a shard was named slow within 3 s of the load's start | Nodes were compared with the median node, which in a large cluster is idle. A duty that slows its holder was passed round, to cold nodes |
| Compilers took 27 cores in the calm, and every node came to fold | A node builds its index at its first record. It is then slow, and spills to the next |
| The slowest ack of a second had a median of 180 ms | It is added to every result of that second |

### Like with like

A node with shards is now slow only if it is also much slower than most that have shards. A slow leader hands over only if no other voter has just recovered, since that shows that the
lead itself is the burden. `PaceTest` has a case for each, and both fail without the change.

## The second question: real links, on 48 machines

Since that run, a light load stays on 24 homes, an idle node holds no window, and small nodes warm up for longer. Do two-core hosts with real links now hold 300 ms, from the first second?
One box cannot say, since it has no retransmissions, stolen time or slow first packets. With 24 homes and 24 nodes with shards, 48 machines have every role apart, so 300 are not needed.
The same machines, in three sites 5 ms apart, then show what the loss of a site costs.

Each row is one run at 4bb7b6a0, from 2M to 10M/s, with three drivers. All records were accepted, and no window was wrong or missing. None passed, and all had marks, beginning at registration.

| Run | Ticks, ms | Calm's worst 5 s | Storm's worst 5 s | Ack p50; p99 | Nodes that folded | Cores in all |
|---|---|---|---|---|---|---|
| New cluster, 3 minutes after the nodes started | 10 | 711 | 409 | 28; 70 | 47 | 15.9 |
| The same seed, 80 s after they started | 25 | 951 | 355 | 55; 92 | 28 | 12.8 |

The tick's p99 fell from 278 to 22 ms, and no node with a shard was called slow for its duty. The median host was 48% busy, though its node used a sixth of it: a tunnel costs by the packet.
The longer period doubled the median ack, but left the slowest of each second as it was (112 ms against 116), and that is the one that results pay. So two-core nodes now take 25 ms once over 16 of them send.
That rests on one run each. The collector's remarks took 33 to 67 ms, and the last partial of a whole second came after 200 to 285 ms at p99.

With the sites 5 ms apart and 25 ms ticks, the storm's healthy seconds had p99s of 217 to 555 ms. Cutting off the leader's site gave five seconds of 1.3 to 2.5 s, most of it in acks.
About 20 s later came nine more of 0.9 to 2.8 s, which lasted until the run ended.

## The third question: does the rate grow, and do 1,000 nodes work?

Do 96 four-core machines hold three times the rate of 24, now that reducers share out the hot query? And do 1,000 nodes on 84 of them hold 2M/s from 1,000 producers, now that a light load stays on 24 homes?
No real run has shown reducers to gain, since one box has neither the folders nor the links that they are for. Nor has it the memory or cores for 1,000 nodes. One fleet of 96 answers both.

Each row is one run at a8ccaae2, with no wrong or missing window. None passed. A ramp doubles every 10 s, and abandons what is refused, which was under 3%.

| Machines | Load | Drivers | Result |
|---|---|---|---|
| 24 | A ramp to 120M/s | 5 | Held 300 ms to 51M/s. The last second had 631 ms |
| 96 | A ramp to 240M/s | 10 | Held 300 ms to 51M/s. At 120M/s it had 839 ms, and at the end 2,527 |
| 96 | 30M, then 150M/s | 10 | All accepted. The worst 5 s had 5,247 ms |
| 84, with 1,008 nodes | 0.4M, then 2M/s | 3 | The calm's worst 5 s had 6,751 ms, and the storm's 1,503. The median second had 360 |

So the rate that holds did not grow. In both ramps the first seconds to miss were mostly those in which the storm moved. At 150M/s the nodes used half a core each, and windows were decoded 269 ms after their ends at p99.
The delay was in a few producers' acks: the median was 40 ms, and the p99 2,431. That may be one producer's connection or home, or it may be the drivers, one of which lost half its time to other guests. The run cannot tell which.

The 1,008 nodes had the flags that `cluster start` gives crowded ones, with 1,300 MiB of heap and no warm-up. They used 57 cores in all, and 116 folded. The tick that ends an epoch came after 110 ms at the median.

The marks at registration were the collector's. It grew a heap whose pages are touched ahead by half, inside a pause of up to 980 ms.

## The first question again

Each cause that the first run showed has had a change, and so have the collector's pauses and the loss of a site. Does the brief's row now pass? Only 300 machines have the second level of the tree, and 250 idle nodes that must delay nothing.

It does not. These runs are at b48dfc50, on a fleet like the first, and began 45 s after it was ready.

| | New cluster, 60 + 30 s | The same nodes, 10 + 45 s, with a rack frozen |
|---|---|---|
| Windows checked; wrong or missing | 2,453,704; 0 | 1,604,696; 0 |
| The calm's worst 5 s, ms | 943 | 787 |
| The storm's worst 5 s; its median second | 787; 189 | 839; 277 |
| Windows with `gap` | 1,267,520 | 1,029,979 |

The steady state is now good. The median second fell from about 350 ms, the CPU from 49 cores to 26, and the folders from 221 to 36. The first leader stayed throughout the first run. What is left:

- **The onset.** The storm's first second had 787 and 465 ms, with acks of up to 489. Its moves had 295 to 481. At the onset every driver also asks for the status of 300 nodes, and just before it one reads every node's metrics. We have not tried a run without those.
- **The load's first second,** also on warm nodes.
- **Marks.** The first run had about three stalls, the first of them 0.4 s into the load. Each marks every long window over it. The second run's first was during registration.
- **The rack** cost 519 and 843 ms, where 500 is allowed. The second spell, 20 s later, was under 500.

All four fleets together took 294 core-hours.
