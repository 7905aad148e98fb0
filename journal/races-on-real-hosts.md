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
