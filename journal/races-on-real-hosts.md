# The races on real hosts

## The question

On one machine, 24 one-core nodes now miss mostly for lack of CPU, and their slow hosts are stopped processes. The brief's machines have two cores each and are mostly idle, their links take milliseconds, and their stolen time stops the kernel too.
Do the races hold 300 ms there, and which hop is slowest now? 32 cores cannot give 48 nodes two each. That is the smallest fleet that has a tree of relays and more nodes than the first pool of homes, and it has a figure to compare with: 739 ms.

## The runs

They are at f8e39f86c, on 48 two-core VMs in 8 racks with three six-core drivers, from 2M to 10M records a second. The first began 55 s after the cluster was ready, and the second used the same nodes with new drivers. No window was wrong or missing, and **both failed the verdict**. They cost 11 core-hours.

The hosts were far noisier than those that gave 739 ms, so the two cannot be compared. In the first run the median host lost 13% of its time and not 4%, three in ten were robbed at any moment, and the drivers lost 9 to 18%. Stolen time was not recorded in the second.

| ms | 20 + 25 s, seed 73101 | 15 + 25 s, seed 55912 |
|---|---|---|
| The storm's worst 5 s; the calm's | 711; 1,855 | 1,559; 1,935 |
| An ack in the storm: typical; slowest 1% | 66; 159 | 73; 592 |
| A second's slowest request, until accepted: typical; slowest 1% | 230; 399 | 263; 1,351 |
| From the window's end until decoded: typical; slowest 1% | 129; 317 | 128; 321 |
| The drivers' longest lag: in the storm; in the calm | 92; 1,111 | 1,095; 1,375 |
| Cores used of 96, and the compilers' part | 23; 4.6 | 19; 1.8 |
| Windows marked | 84% | 62% |

## What the traces say

- **The load's first five seconds are late even on warm nodes.** Acks took 0.9 to 1.7 s while the slowest batch took 0.2 to 0.6 s, and no request waited for credit. So the time is before a request reaches a batch: in a new client's connections, in finding homes, or in being passed on. That is also where the marks come from. The same came in two seconds of the second storm, with the driver's lag beside it, and nothing shows which was the cause.
- **The way in is still two thirds of the delay.** The slowest batch of a bad second typically waited 100 to 180 ms for its copies.
- **All 48 nodes folded,** though the load fits on 24. So each second met every robbed host.
- One shard was the slowest in six of the first storm's seven worst seconds, with its last partial at 120 to 210 ms. That was probably the shard of the storm's query by meter, which goes through reducers.

## At full size

Since those runs, the warm-up of two-core nodes lasts longer, light loads are no longer kept in line, and requests that are passed on are raced too. Routing has changed at every hop, so [the table of where the time goes](where-the-time-goes.md) is out of date, and the next work is to be chosen from it.
What do the brief's 300 machines wait for now? With 48, nearly every node has a duty, so there is no idle one to go to.

One run, at ba9c9fbe8, on 300 two-core VMs in 30 racks with four six-core drivers: 20 + 25 s, seed 31877, begun 60 s after the cluster was ready. All 1,304,235 windows were right. **It failed the verdict, and was worse than the runs before the races.** It cost 92 core-hours.

| Delays in ms | Now | Before, in two runs on other hosts | The limit |
|---|---|---|---|
| The storm's worst 5 s; the calm's | 2,175; 2,111 | 911; 1,447 and 711; 1,199 | About 18 |
| A whole second's result: typical; slowest 1% | 431; 2,127 | 331; 907 and 415; 675 | |
| An ack: typical; slowest 1% | 69; 730 | 63; 139 and 64; 180 | About 11 |
| A second's slowest request, until accepted: typical; slowest 1% | 289; 1,903 | 187; 643 and 247; 527 | About 6 |
| From the window's end until decoded: typical; slowest 1% | 141; 321 | 147; 299 and 153; 299 | About 12 |
| Time stolen from the four drivers | 4, 14, **32 and 41%** | 3 to 12% | |
| The drivers' lag in the storm: p99; longest | 755; 1,703 | 3; 259 and 7; 212 | |
| Nodes that folded | 113 | 45 | |
| Cores used of 600, and the compilers' part | 50; 10 | 34; 8 and 30; 4 | About 1 |
| Windows marked | 70% | 45 and 56% | |

The limit, the columns below and their method are as in [the first table](where-the-time-goes.md#the-table).

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Why the last was last (seconds) | Robbed, of all |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Has the closing tick | 89 | 52; 104 | 59; 112 | 70; 120 | 9% | 21% | 1% | 11% | 57% | robbed (23); collecting (1); waiting (1) | 21% |
| Has folded | 69 | 0; 60 | 60; 125 | 125; 400 | 10% | 22% | 2% | 11% | 55% | robbed (16); collecting (4); busy (3); waiting (2) | 21% |
| Has its last partial | 24 | 121; 220 | 150; 265 | 184; 296 | 10% | 24% | 0% | 11% | 54% | robbed (17); waiting (8) | 20% |
| Has closed, as a primary | 8 | 140; 235 | 189; 323 | 189; 323 | 10% | 24% | 0% | 10% | 56% | waiting (17); robbed (8) | 16% |
| Has written to subscribers | 101 | 175; 400 | 175; 400 | 250; 400 | 9% | 22% | 1% | 18% | 50% | robbed (19); busy (3); waiting (3) | 35% |

A result no longer waits for the last machine of a phase, so the last column of times now overstates its part. The share of robbed nodes was as before, but two drivers lost far more time, and nothing was run beside it on the same hosts.

- **The way out gained nothing here,** though it did in the simulator and on one machine. The slowest shard's last partial still came at 115 to 260 ms, through the reducers.
- **The worst seconds were before the batch.** At the onset, acks took 1.3 to 2.0 s while the slowest batch took 0.2 to 0.3 s and no request waited for credit. A robbed driver would give that, and so would a client whose races and new connections feed on their own delay. The trace cannot tell them apart, since it begins at the node.
- **Producers spread over 113 nodes and not 45.** Leaving a robbed home probably sends them to the later pools, whose code is cold and whose partials all count. That may be a cost of the races.
- **The closing tick came later,** at 52 ms and not 17 for half of the machines. The traced nodes mostly had theirs at 15 to 40, so that may be the later pools too. It is untraced.

The figures of [the comparison with 0.5.0](runs/figures-0.6.0.md#earlier-builds) are of ac97412ad for three nodes, and of 345c9e7cd for 24. Earlier builds gave 341 and 359 ms in single runs of `stolen-time` on 24 nodes, against 1,215 before any race.

## Next

1. Trace a slow request inside the client: its wait for a turn and for a connection, and each attempt. Give the drivers more cores, so that stolen time leaves them some.
2. Keep producers that leave a robbed home within the first pool.
3. Run the build from before the races on the same hosts, alternately, on 48 machines.
