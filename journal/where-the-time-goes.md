# Where the storm's time goes, at full size

## The question

On the brief's 300 two-core machines, from 2M to 10M records a second, what do machines do while a result is on its way, and which ones is it waiting for? The speed work is to be chosen from the answer.
One machine cannot say: its nodes share cores, a disk and loopback, so none is slower than another, and no time goes to links. A smaller fleet has neither the tree's second level nor 250 idle nodes.
The same run shows whether [waiting only for the nodes that serve a stream](sick-machines.md) ends the marks that half of all windows had there with no fault.

## The runs

They are at 8e587347, with default settings and a log of collections, on 300 shared two-core cloud VMs in 30 racks and four six-core drivers. Traffic passes through tunnels on the same cores, with a round trip of at least 2 ms.
The first began 60 s after the cluster was ready, and the second used the same nodes. Every record was accepted, and no window was wrong or missing. **Both failed the verdict.** The fleet cost 103 core-hours.

| Delays in ms | 60 + 30 s, seed 58211 | 15 + 30 s, seed 90417 | The limit |
|---|---|---|---|
| Windows checked | 2,472,839 | 1,311,806 | |
| The storm's worst 5 s, p99 | 911 | 711 | About 18 |
| The calm's worst 5 s, p99 | 1,447 | 1,199 | |
| A whole second's result: typical; slowest 1% | 331; 907 | 415; 675 | |
| An ack: typical; slowest 1% | 63; 139 | 64; 180 | About 11 |
| The slowest request of a second, until accepted: typical; slowest 1% | 187; 643 | 247; 527 | About 6 |
| From the window's end until decoded: typical; slowest 1% | 147; 299 | 153; 299 | About 12 |
| Cores used of 600, and the compilers' part | 34; 8 | 30; 4 | About 1 |
| Time stolen from the drivers; their lag at p99 and at worst | 3 to 10%; 3 and 259 | 7 to 12%; 7 and 212 | |
| Windows marked | 45% | 56% | |

**The limit** counts 1 ms for each hop and 0.5 ms for each sync, on hosts that lose no time. A request needs a hop to its home, a copy and its reply, and two hops to the leader: 5.5 ms. Its ack needs a round of Raft and three hops more.
A window needs the closing tick's round of Raft (2.5), two hops down the tree, two through a reducer, 4 ms to close 140,000 rows at 1.4 µs on the owners' 48 cores, and two hops to the subscriber: 12.5 ms. The cores are 35 ns a record, 15 µs a request and 1.4 µs a row.
So the storm is 40 to 50 times slower than its limit.

## The table

`bench/scripts/where-time-goes` read each host's `/proc/stat` every 50 ms, and its node's metrics once a second. This is the first run's 30 seconds of storm, for the windows that end on whole seconds.
Times are in ms after the second's end: in the median second, and in the worst. Shares are of those machines' cores, from the second's end until 90% had finished.

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Why the last was last (seconds) | Robbed, of all |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Has the closing tick | 47 | 17; 23 | 29; 36 | 34; 53 | 13% | 20% | 1% | 10% | 56% | robbed (22); waiting (7); collecting (1) | 20% |
| Has folded | 23 | 11; 25 | 28; 44 | 45; 175 | 20% | 25% | 2% | 10% | 43% | robbed (20); busy (4); waiting (4); collecting (2) | 20% |
| Has its last partial | 24 | 108; 285 | 117; 294 | 156; 307 | 7% | 19% | 0% | 12% | 62% | robbed (25); waiting (4); busy (1) | 23% |
| Has closed, as a primary | 8 | 119; 293 | 205; 380 | 205; 380 | 9% | 19% | 0% | 19% | 52% | robbed (30) | 38% |
| Has written to subscribers | 86 | 212; 400 | 212; 400 | 250; 400 | 6% | 13% | 1% | 9% | 72% | waiting (16); robbed (12); busy (2) | 15% |

The second run's last machines took 37, 45, 142, 188 and 250 ms in the median second, and were robbed in 18, 19, 24, 28 and 19 seconds.

A machine was **robbed** if other guests took a fifth of its time, **collecting** if pauses did, **busy** if it used half of its cores, and otherwise **waiting**. The last column is the share of all that phase's machines that were robbed.
Computing is the node's own code, and sending is all other use of the cores: the kernel, the tunnel and the sampler. Idle time is spent waiting for the phase before, since tasks waited only 0.2 to 0.4 ms in a node's own queues on average.

## What it says

- **Machines mostly wait, so coordination is what to change.** Less work for each record would gain little at this size: folding takes 3 of 600 cores.
- **The last machine is a robbed one.** A fifth to two fifths of machines are robbed at any time, but the last to fold or to get its partials was one in two thirds of the seconds or more, and the last primary nearly always. Earlier fleets only suggested this. A choice made beforehand cannot avoid it, so those hops need a race.
- **The largest step is between folding and the replicas.** The last fold ends at 45 ms, and half of the replicas have their last partial at 108. All replicas get it at nearly the same time, so they wait for one sender, and the only step between is the reducers. These were not sampled, so that is inferred.
- **Over half of the delay is the second's slowest request,** at three to four times the typical ack. The run cannot say which hop it waited at, and the drivers lost time too. That needs a trace of single requests.
- **Marks are as common as before.** In both runs the first began within 0.5 s of the load's start, when requests really waited for over half a second, and each stall marked every long window over it. So on such hosts it is not enough to ignore idle nodes.

## What it cannot say

A phase that comes several times a second on one machine is known only to a bucket of the metrics, such as 200 to 300 ms, which is why the last row repeats itself. `/proc/stat` counts in steps of 10 ms. The sampler's own cost was not measured, and 0.5.0 was not run on the same hosts, so these runs show neither a gain nor a loss against it.
The first table took the closing tick on all 300 machines, and showed 223 ms at 90%. That was misleading: idle machines get their ticks only every 250 ms, and no result waits for them.
