# The storm on real fleets, for 0.7.0

## The questions

1. On measured time, 48 two-core machines collapse between 1M and 2M records a second. What do the machines do just below that cliff and just above it? One machine cannot say: 32 cores cannot give 48 nodes two each, and on loopback a message costs a tenth as much.
2. On arrival time, two thirds of the delay is each second's slowest request. Where does that request wait, as the client sees it, and does the client's race shorten it? That needs hosts that lose time independently. The same 48 machines are the smallest fleet with relays and more nodes than the first pool.
3. What does each race gain by itself, and which messages fill the machines? Fleets differ more than builds do, so each race is switched on and off at random, every 5 s, within one run.
4. Do the brief's 300 machines pass once the drivers are warm and subscribers have homes, and what does each race gain there? On 48 nearly every node has a duty, so a race has no idle node to go to.
5. With measured time made cheaper, do 48 machines hold the storm on it, as they do on arrival time?
6. Do 1,008 nodes keep their leader, and mark nothing? Only that many show what their reports, ticks and registrations cost.
7. Does the brief's run pass on new nodes, after the deletions and the change to the warm-up? Both could cost it, and only its own size can say.

## The method

All nodes were two-core cloud VMs with default settings, in racks of six or ten, and the storm had 40,000 queries. Traffic passes through tunnels on the same cores, with a round trip of at least 2 ms. Every host's stolen time was logged, and none is taken out of any figure.
No run that was merged had a wrong or missing window. Fleets differ more than builds do, so only runs on one fleet can be compared.

**The limit** is about 18 ms, as [the first table](where-the-time-goes.md#the-runs) counts it: a millisecond for each hop and half of one for each sync, on hosts that lose no time.

## Below the cliff, and above it

These are of 9f02878b, before any work on speed, on 48 machines with eight four-core drivers.

| Load | Folding | Windows | All cores | Nodes that folded | Result p99, ms |
|---|---|---|---|---|---|
| Arrival time, calm 2M/s | 1.7 | 0.6 | 17 | | 656 |
| Arrival time, storm 10M/s | 3.0 | 0.7 | 16 | 33 | 418 |
| Measured time, calm 1M/s | 2.6 | 2.1 | 17 | | 543 |
| Measured time, calm 2M/s, on warm nodes | 3.9 | 2.5 | 19 | | 925 |
| Measured time, storm 5M/s | 10.0 | 2.7 | 31 | 48 | 21,295 |
| Measured time, storm 10M/s, of which about half was taken | 11.1 | 2.6 | 31 | 48 | 23,167 |

Times in the next two tables are in ms after a whole second: in the median second, and in the worst. Shares are of those machines' cores until 90% had finished, as `bench/scripts/where-time-goes` gives them. They are of the epoch that ended on the whole second, and the windows closed 400 ms later.

| Below: 1M/s | Machines | Half | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Why the last was last (seconds) |
|---|---|---|---|---|---|---|---|---|---|---|
| Has the tick | 32 | 1; 10 | 13; 25 | 18; 190 | 21% | 32% | 1% | 5% | 41% | busy (7); waiting (6); collecting (6); robbed (4) |
| Has folded | 23 | 4; 18 | 18; 45 | 25; 125 | 21% | 36% | 1% | 2% | 40% | busy (11); collecting (9); waiting (2); robbed (1) |
| Has its last partial | 24 | 35; 125 | 45; 125 | 60; 175 | 22% | 33% | 1% | 6% | 38% | busy (15); waiting (4); robbed (3); collecting (1) |
| Has closed | 8 | 24; 48 | 51; 225 | 51; 225 | 22% | 35% | 1% | 7% | 35% | busy (11); robbed (8); collecting (3); waiting (1) |
| Has written | 24 | 25; 45 | 41; 69 | 51; 128 | 17% | 31% | 1% | 8% | 42% | busy (13); robbed (5); collecting (3); waiting (2) |

| Above: 5M/s | Machines | Half | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Why the last was last (seconds) |
|---|---|---|---|---|---|---|---|---|---|---|
| Has the tick | 37 | 9; 473 | 26; 488 | 52; 533 | 26% | 34% | 0% | 10% | 29% | robbed (4); collecting (3); busy (1) |
| Has folded | 32 | 36; 400 | 105; 750 | 175; 750 | 27% | 37% | 0% | 11% | 24% | busy (4); robbed (2); collecting (2) |
| Has its last partial | 24 | 250; 750 | 250; 750 | 250; 750 | 29% | 39% | 1% | 12% | 20% | busy (8) |
| Has closed | 8 | 135; 635 | 176; 644 | 176; 644 | 27% | 40% | 0% | 11% | 21% | busy (7); robbed (1) |
| Has written | 20 | 122; 636 | 146; 750 | 175; 750 | 26% | 37% | 1% | 12% | 24% | busy (5); robbed (2); collecting (1) |

Here machines were busy, so each had to be given less to do. A storm's row cost 1,850 ns to fold on measured time, against 160 on arrival time. As homes filled, all 48 nodes became homes, and messages doubled.
The kernel and the tunnel use more CPU than the node does, so a node that shows 0.7 cores has a full machine, and does not know it. [The cost of measured time](cost-of-measured-time.md) has what was done.

The figures of over 20 s are partly the load's end. A producer that was behind is awaited for 15 s after its last request, and the storm's driver does not say that its producers have finished.

**A wrong step.** One run began Java's flight recorder as the load began. That threw away all compiled code, the compilers took 30 cores, and the fleet collapsed at 2M/s. So on these machines cold code alone is enough to pass the cliff.

## The slowest request, from inside the client

Temporary logging gave each slow request's steps in the client. These are the 4,639 requests of one storm of 270 s, on 48 machines, that took 250 ms or more to be accepted.

| Most of its time went | Share |
|---|---|
| After it was written | 44% |
| In opening a connection, to a node that it moved to or raced at | 26% |
| In waiting for the client's own thread | 17% |
| In waiting for its predecessor's reply, since there was no budget to take that along to another node | 14% |

Nearly all were in seconds when some driver's host lost over half of its time. The client then takes its own slow network for stalls of the nodes, and moves, which costs it more packets.

| The most robbed driver lost | Seconds | Their median p99, ms | Over 300 |
|---|---|---|---|
| Under 40% | 93 | About 235 | 18 |
| 40 to 50% | 36 | 277 | 12 |
| 50 to 60% | 43 | 389 | 31 |
| More | 32 | Over 600 | 32 |

In the other seconds the slowest request was written at once, to a home whose machine had under a fifth of its time idle.

**The load's first second** was the drivers' own. With `--share` a driver never warmed up, though the manual said that it did, so its threads stood still for up to 430 ms in cold code. Every earlier fleet's first seconds and first marks had that in them. Each driver now warms up.

Not built: a request that cannot take its predecessor along could follow it instead of waiting, and a producer could connect to its next home before it moves. Both would help only a client that is itself starved.

## Each race alone

Each switch was drawn anew every 5 s, from the clock, on all nodes and drivers at once. Second feeds take too long to begin, so they were off for spells of 25 s. The figures are a regression over those blocks, with the first second of each left out, and allow for the run's trend and for stolen time.
Each is the change in ms when the race is **off**, with its standard error. The 48 machines lost about 8% of their time, and the 300 about 1%. One of the 48's drivers was badly robbed for a minute, hence their errors.

| Race | 300: a second's p99 | 300: a block's worst second | 300: packets between nodes, of 70,000 | 48: a second's p99 | Verdict |
|---|---|---|---|---|---|
| The tree's second way up | +19 ± 5 | +29 ± 11 | -2,400 | +18 ± 26 | Kept |
| Its second way down | +11 ± 4 | +32 ± 10 | -2,500 | +8 ± 26 | Kept |
| Shadows | +8 ± 4 | +26 ± 10 | -2,300 | +10 ± 25 | Kept |
| An early further holder | +5 ± 4 | +22 ± 10 | -2,100 | -37 ± 25 | Kept |
| The client's race | +5 ± 4 | +3 ± 10 | 0 | +32 ± 23 | Kept. Its gain is not shown, but it costs nothing that could be measured, and it is what passes a frozen home early |
| The third replica's feed | 0 ± 4 | -10 ± 10 | -8,200 | +34 ± 26 | **Deleted** |
| Writing each shard's second at once | -1 ± 4 | +3 ± 10 | 0 | -35 ± 24 | **Deleted** |
| Second feeds | -19 ± 6 | -32 ± 14 | -16,600, and half of the writes to subscribers | -10 ± 16 | **Deleted** |

The pairs of reducers, the replicas' closing at once and the race of a request that was passed on were not measured. The deletions have a cost: a subscriber whose node freezes now waits until it has moved, after 175 ms, and two replicas that stall together hold up their windows until the feed is late. Commit e4ded8e5 still has all three.

| Other trials | 300 | 48 | Verdict |
|---|---|---|---|
| Delaying TCP's acknowledgments between nodes | -8 ± 5 ms; -3.2 ± 2.0 cores of 70 | -1.2 ± 0.4 cores of 34 | Not kept. A sender of many small messages could fill its window and wait 40 ms, which was not ruled out for three nodes |
| Ticks every 50 ms | | -3.5 cores; the slowest batch +36 ± 8 ms | Not kept |

## The brief's 300 machines

These are of e4ded8e5, with [homes for subscribers](homes-for-subscribers.md) and before the deletions. That build also counted its messages and logged slow requests. The 16 four-core drivers were warm. The first run began 90 s after the cluster was ready, and the others used the same nodes.

| Delays in ms | Arrival time, 20 + 30 s, seed 91031 | Measured time, 15 + 25 s, seed 91033 | 0.6.0, on other hosts |
|---|---|---|---|
| The storm's worst 5 s; the calm's | 259; **325** | 275; 295 | 443; 587 |
| A whole second's result: typical; slowest 1% | 143; 254 | 160; 236 | 166; 433 |
| An ack | 46; 93 | 47; 77 | 47; 101 |
| A second's slowest request, until accepted | 95; 160 | 82; 133 | 100; 359 |
| From the window's end until decoded | 41; 159 | 79; 147 | 54; 104 |
| Cores: folding; windows; all | 3.7; 0.7; 27 | 5.2; 1.8; 27 | All 38 |
| Marks; changes of leader under load | None; none | None; none | None; none |
| The verdict | Failed, for the load's first second alone | **Passed** | Failed |

Between them ran the storm of 210 s in which races were switched, whose median second had about 160 ms. Spans of results were 26,000 a second, where 0.6.0 had 65,000 with ten drivers. This table is of its first 25 s, with every race on.

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Why the last was last (seconds) |
|---|---|---|---|---|---|---|---|---|---|---|
| Has the closing tick | 48 | 21; 31 | 27; 37 | 31; 58 | 12% | 25% | 1% | 1% | 60% | busy (17); robbed (3); waiting (3); collecting (2) |
| Has folded | 24 | 25; 35 | 35; 45 | 35; 85 | 16% | 29% | 1% | 2% | 51% | busy (17); waiting (3); robbed (3); collecting (2) |
| Has its last partial | 24 | 56; 85 | 61; 93 | 63; 96 | 9% | 22% | 0% | 1% | 68% | waiting (25) |
| Has closed, as a primary | 8 | 43; 76 | 76; 110 | 76; 110 | 10% | 23% | 0% | 1% | 67% | waiting (24); busy (1) |
| Has written to subscribers | 53 | 85; 125 | 85; 125 | 85; 125 | 6% | 22% | 0% | 2% | 70% | waiting (25) |

So the storm is about nine times its limit. The tail is short now, and machines mostly wait for the hop before, each of which costs 5 to 10 ms in these tunnels where the limit counts one.

In the first second the leader made no tick for 92 ms, while it met 1,000 new producers, and the homes' cores were full with first folds and compiling. One home's fold ended at 103 ms, and no shadow raced it, since shadows begin only once the leader has seen eight nodes fold.

## 1,008 nodes

They ran as 0.6.0's did: 12 on each of 84 four-core VMs, each with 1,000 MiB, the serial collector, the quick compiler only and no warm-up. This is one run of 7c0757d7, at 0.4M to 2M records a second for 30 + 40 s, with no fault, at seed 91061.

| | Now | 0.6.0, with a rack's power cut |
|---|---|---|
| Changes of leader | 3 in 4 minutes, all by a leader that found itself slow | 74 in 8 minutes |
| The storm's worst 5 s; the calm's | 3,679; 5,023 ms | 2,799; 4,319 |
| Windows marked | **99%** | 98% |

So the lead is far steadier, and nothing else is better. The marks are true: requests waited for up to 4.7 s, the ticks stopped for 0.4 to 2 s again and again, and the nodes had 4,153 pauses of over 100 ms.
The median host was half idle and lost 4% of its time, but a tenth lost over 20%, and 438 nodes counted as robbed. Ticks alone took 36 of the nodes' 91 cores. With so many robbed, 119 nodes folded, and subscribers spread too: each replica had about 365 peers.
What stands in the way is the serial collector's pauses on every node that serves, and that every node applies every tick. We did not try fewer, larger nodes, or another collector.

An earlier run of 240 nodes on 48 two-core VMs, before the lead's new rules, had no idle time and collapsed at 0.4M/s. It showed the causes of [the lead's changes](bugs/0.7.0-y7-the-lead-never-settles.md).

## 48 machines on both kinds of time

Each row is one run from 2M to 10M records a second, after measured time had been made cheaper. Rows of one fleet ran in this order. The first had 12 drivers, and the second 10.

| Fleet, build | Time | Nodes | The storm's median second; its worst 5 s | The calm's worst 5 s | Cores that folded | Late records | Windows marked | Verdict |
|---|---|---|---|---|---|---|---|---|
| First, bd9905ec | Measured | New | Seconds; 27,007 | 3,487 | 11.5 | 90M | 62% | Failed |
| | Arrival | Used | 203; 246 | 285 | 3.3 | | None | **Passed** |
| First, with [the new warm-up](warm-up.md#measured-time) | Measured | New | 319; 435 | 643 | 5.1 | None | None | Failed |
| | Measured | Used | 334; 567 | 735 | 5.1 | None | 178 | Failed |
| Second, 62eae1cd | Measured | New | 425; 571 | 1,319 | 4.8 | None | 141 | Failed |
| | Arrival | Used | 619; 1,279 | 799 | 3.1 | | 54% | Failed |

So the collapse is gone, but measured time is about three fifths slower than arrival time on the first fleet, where a fifth was asked. Its homes are busier, so the slowest request takes 130 ms and not 95. And the shard with the sums by meter closes 70 to 100 ms after its last partial.
The second fleet had a quicker closing, and cannot judge it: its median node lost 12 to 14% of its time, and a driver lost 63% in the last run.

Ten further runs on these fleets came to nothing. In most, a slow driver was still warming up at the start. One warm-up took 89 s, where 25 to 45 is usual.

## 300 machines again

These are of cb2b9cb8 as it is built, after the deletions and the new warm-up, on other hosts. The first run began 30 s after the cluster was ready, and the second used the same nodes. The median node lost no time, and the 15 drivers of 16 that we have figures for lost at most 6%. **Both failed the verdict.**

| Delays in ms | Arrival time, 20 + 30 s, seed 91101 | Measured time, the same, seed 91102 |
|---|---|---|
| The storm's median second; its worst 5 s | 140; 209 | 190; **355** |
| The calm's worst 5 s | **367** | 277 |
| An ack: typical; slowest 1% | 40; 75 | 42; 84 |
| A second's slowest request, until accepted | 73; 149 | 80; 251 |
| From the window's end until decoded | 40; 71 | 52; 150 |
| Cores: folding; windows; all | 3.4; 0.6; 24 | 4.8; 1.5; 26 |
| A replica's messages a second | 620 | 763 |
| Marks; changes of leader under load | None; none | None; none |

A replica sent half as many messages as before the deletions. On arrival time only the load's third to fifth seconds passed 300 ms. In two of them a home took about 200 ms to close a batch, and one fold ended 304 ms late. We take that for cold code, and did not trace it.
On measured time three of the storm's first seven seconds passed it.

The fleets of this file cost 579 core-hours.
