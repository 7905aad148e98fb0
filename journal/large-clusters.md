# What grows with the number of nodes

The tree, relays and combiners had run only on 8 real nodes. I ran them as 80 to 1,000 processes on a box, then on 30 and 300
machines. Most changes went in together, so few have a figure of their own. I did not count messages in the simulator.

## Small nodes

A plain node of 80 took 112 MB with 40,000 queries.

| Found | Change | Result |
|---|---|---|
| 27 MB was the "shared" class archive, which the JVM had relocated | `ArchiveRelocationMode=0` | Not measured alone |
| A probe makes its target build a 13 MB graph, and 120 entry nodes with 64 neighbours reach everybody | 4 neighbours for a small node | Not measured alone |
| Each node with a subscriber follows every shard | A client keeps to 32 nodes | Not measured alone |
| The tick with 40,000 queries emptied the ring of recent ticks | One tick weighs at most a quarter of it | Did not rescue 1,000 nodes |

At 1,000 nodes, registering cost each node three full collections, and the box wrote 120 MB/s. With the ring fixed and a 48 MB first
heap it was no better: the client gave up, with a third of the CPU in the kernel. I did not find out why. [Reserves](reserves.md) solved it later.

## One-core machines

I expected records to be the cost. On 30 machines they were not.

| Setup | Accepted, of 200,000/s | Where the core went |
|---|---|---|
| G1 and both compilers, 1,000 producers | About 30,000/s | In a like run, the compilers took 61% of the process, and C2 alone 51% |
| Serial and C1 only | About 50,000/s | 40% to the JVM; the rest to the kernel, the tunnel and the hypervisor |
| The same, 120 producers, a batch every 25 ms and not 9 | All, after a slow start | |

So the launcher picks C1 on one core, and batches leave every 25 ms above 16 nodes.

## 300 machines

Before the first run I made three changes on paper: alerts use only as many combiners as their tick needs; a combiner that is slow but
talking no longer sets off spares; and reruns wait longer where ticks are longer.

| Run at 10M/s | p99 cold / worst 5 s | Note |
|---|---|---|
| One driver | Took only 1.2M/s | I blamed the collector first. The nodes were 75% idle, and the driver's tunnel was at 90% of a core |
| Six drivers | 310 / 319 ms | 200 ms epochs, on JVMs that were warm |
| With the one-second lane, and only 128 ticks kept decoded | 473 / 481 ms | Four machines had failing links |
| Partials leave every 200 ms again above 64 nodes | 289 / 301 ms | The two machines with the worst links were left out, so the gain is not the change's alone |

A long epoch pays when a node sees many records for each group. One of 300 nodes does not, so waiting only moves a second's merging
to the moment when the windows are due.

## 300 machines again, with the crew

Once few nodes folded, I changed the waits every 18 s within one storm at 10M/s, so that machines and JVMs stayed the same. These are
rough medians of each second's p99.

| Tick / batch gap / relay wait, ms | Partials early | p99, ms |
|---|---|---|
| 40 / 25 / 8 | No | 250 |
| **25 / 10 / 4** | **No** | 200 |
| 25 / 10 / 4 | Yes | 215 |
| 50 / 25 / 4 | No | 260 |

So early partials went. The phase with the old settings was lost, because the cold cluster had stopped for 30 s under its first 2M/s.

I blamed all 300 nodes' sending to the same few cold folders, and gave large clusters a larger crew, with a home member for each sender.
The next cold start stopped for 35 s, and one partition never recovered while I watched. Its replicas used one to two cores each, and
gained only half a second in each second, with no load. By the code, each went through 64 epochs of over 200 entry nodes' reruns on every tick.
A shard now chases at most 800 batches at once. The run that was to test this had only two of its six drivers, since I gave them too little
time to start, so the fix is unproven for a cold start. It did get through the loss of a rack. The larger crew stayed, with no figure of its own.

## Growing from 10 to 20

Newcomers were at work in 5 s, but results were up to 5 s late meanwhile. Reading the code gave two suspects. Voters decoded and encoded the
tick of 40,000 queries on their loops for each joiner, and newcomers were the first choice for relays. Both are changed. I did not measure again.

## Several drivers

Drivers could have talked to each other, or had their clocks worked out afterwards from their fastest acks. Instead each measures its
clock against the cluster's before it starts. Then due times line up too, and merging is only a subtraction.

## The figures of release 0.1.0

They were taken with the crew and the tree of √N relays, which are gone.

### 300 machines

The machines were shared cloud VMs (AMD EPYC, 4 GiB a core), joined by user-space tunnels that use the nodes' cores. Speeds vary by up to
twice. 66 four-core machines were started first, and so had the roles. The other 234 had two cores. They stood in three sites, about
3 ms apart, and in racks of ten. Six 8-core machines [shared](../docs/benchmark.md#several-drivers) the 1,000 producers and 600 subscribers.
Only the first row passed. Nodes ran with `-Xms1500m -Xmn400m -XX:+AlwaysPreTouch`, and were warm. Each row is one run from 2M to 10M/s.

| Machines | Calm + storm, s | p99 ms: hot | cold | alerts | per-meter sums | worst 5 s | ack | Windows checked |
|---|---|---|---|---|---|---|---|---|
| **289**, after 11 of 300 were lost | 20 + 30 | 231 | 248 | 184 | 245 | 267 | 73 | 1,454,560 |
| The same, 20 ms between sites | 10 + 15 | 367 | 394 | 328 | 443 | 447 | 136 | 766,232 |
| 300 † | 60 + 30 | 297 | 436 | 235 | 501 | 445 | 57 | 2,482,783 |

† Before reruns were bounded, and while other machines were being added to the same network. 25 of the 30 seconds were under 300 ms.

| Trial | Result |
|---|---|
| A ramp from 10M to 80M/s, before reruns were bounded | 22M/s held. At about 25M/s some results fell up to 33 s behind, **and no record was refused**. Ingest and the drivers kept up to the end |
| At 10M/s the leader is frozen, and 13 s later a rack of ten with a voter and five owners | The worst second's p99 was 611 ms after the first, and 863 ms after the second. But **the slowest ack took 10 s**, which is the client's limit for one attempt |
| A new cluster is given 2M/s at once, before reruns were bounded | **Results stopped for 30 to 35 s**, in two runs of two. In one, a partition was still three minutes behind afterwards. With the bound, only a third of that load has been tried, which was prompt from the fifth second |

So raise the load on a large new cluster gradually.

### What grows with the cluster

![Rate, CPU, messages and peers by the size of the cluster](plots/scaling.svg)

At 33,000 records a second for each machine: 30 two-core machines, and the run marked † above. Cores are the node's process alone. Peers
are the nodes heard from in 30 s, each of which costs a connection each way.

| Machines | Role | Cores | Messages sent a second | Peers |
|---|---|---|---|---|
| 30 | any | 0.26 | 540 | 29 |
| | sequencer's leader | 0.36 | 977 | 29 |
| 300 | any | 0.18 | 554 | 166 |
| | none | 0.16 | 395 | 155 |
| | relay | 0.22 | 1,260 | 147 |
| | folding | 0.27 | 1,021 | 299 |
| | shard owner | 0.23 | 1,186 | 210 |
| | sequencer's leader | 0.44 | 1,594 | 153 |

One-core machines, with 120 producers, 60 subscribers and a load that doubles every 10 s:

| Machines | Busiest 5 s that held |
|---|---|
| 5 | None, from 25,000/s up. Every second's p99 was over 370 ms |
| 30 | 2.0M/s, or 68,000 a machine. Single seconds missed 300 ms at lower rates too |

### Growing in a storm

Ten two-core machines were taking 2M/s when ten more joined. Within 5.2 s of the first joining, all ten had run work for others, and
within 6.8 s all owned shards. Results were up to 5 s late for about 14 s. The p99 of a second was then about 180 ms, where it had been 450.

## Every node working: 84 machines and 1,008 nodes

Reserves were removed, and these runs were made on the same kind of VM, of four cores. We asked for 96 and were given 84. One TCP stream between two of
them carries about 60 MB/s. Each figure is one run, with every answer checked and none wrong or missing, unless it says otherwise.

### Spreading was a trap

240 nodes on 24 machines could not take 2M records a second from 1,000 producers. 237 of them folded, and each had over 220 peers. A node that folds
costs the cluster a batch, three copies and a partial for every shard, whatever it folds. So they were slow because all were folding, and they stayed
spread because no producer would climb to a parent that was slow.

| Change | What it did |
|---|---|
| A producer climbs to any home that is no slower, and leaps two thirds of the way where no parent has spilled. A longer period raises the delay at which a node spills | Nothing on those 24 machines, which were full in any case: 234 folded. On 1,008 nodes with 120 producers, 107 folded in the storm |
| A client begins its producers at 32 nodes, and not at all of them | Not enough. With 1,000 producers on 1,008 nodes the slowest result came after 10 s and not 22, but the cluster never caught up. That run was cut off, so its answers were not checked |

### Memory made forks

With 256 MiB to plan on, a step may make about 1 MB. So 1,008 nodes cut the storm's four per-meter queries into slices, and had 109 forks. Those were
up to 12 s late, and the others' p99 was 556 ms. With 1,300 MiB there were no forks. `cluster start` now lets a small node plan on its whole share.
The same run showed the leader's loop at 43% of a core, a fifth of it in ranking candidates for forks, which is now cheaper.

### The hot query's partials

In the plain storm every hot producer sends all 50,000 meters, so every node that takes some ships about 50,000 groups to one replica, at the whole second.
The more nodes share the region, the longer that one link takes. On 84 machines results were published 230 to 320 ms after the second, with a third of each
machine idle, and the plain storm held no more than on 24. Shuffled input gives each producer its own meters, and does not have this limit. This is read from the
stages' times and the workload, and the bytes at that replica were not counted.

| Option | Verdict |
|---|---|
| Let a large request put up with 32 ms more before it spills, so that fewer nodes fold | Built. Up to 48M/s the seconds' p99s were 230 to 515 ms, against 180 to 610. At 50M/s results fell 5 s behind. That run had three drivers and not twelve, so the cause is not known. Not kept |
| Count merged bytes more heavily, so that the query splits by key | Not built. It would split in the standard storm too, and a new fork is seconds late each time the storm comes to a region |
| Merge whole seconds up the combining tree | Not built. It is the likeliest cure. A combiner must know what it is owed for a whole epoch, though some of that was sent early, and its death loses a second of 16 nodes' work |

### Doubling

Twelve machines joined twelve at 10M/s, and results were up to 690 ms late for seven seconds, while the newcomers were warming up. By the code, shards were
moved to them at once. A shard now moves for load only to a node that is ready.

### A young generation of a fixed size

With the collector left to size it, a change in the load gave pauses of 60 to 140 ms, and a result waits for the longest pause on any node. With
`-Xms4g -Xmn96m -XX:+AlwaysPreTouch -XX:MaxTenuringThreshold=1` the longest was 13 ms. Two sets of 24 machines ran the same seeds side by side:

| Worst 5 s of a 60 s storm, ms | Left to the collector | Fixed |
|---|---|---|
| Plain, 45M/s | 687 | 519 |
| Shuffled, 55M/s | 679 | 283 |

### Ticks still list every batch

On 1,008 nodes a node with no role used 0.035 of a core, sent 24 messages a second and had 13 peers. In a profile of the run with forks, taking ticks was 1.5% of a core, with
only the quick compiler. The pace bounds the list, so that does not grow with the cluster until over 600 nodes take records.

Slim ticks would save at most that, and would cost a second kind of tick. The real obstacle is the audit of copies. When a node is lost or drained, every
other walks its own copy of the ticks to find what it must now hold. With slim ticks, 1,000 nodes would each fetch the whole history from five voters.
Repair would first have to be pushed by the surviving holders. So they were not built.

A shard's replica still hears from every node that folds, which was 180 peers there. Only the combining tree above would bound that.

### What went wrong with the runs

- A steady shuffled run at 170M/s on 84 machines is void. The cluster was restarted while the first driver was dropping its queries, so its share was never written, and no answer was checked.
- A ramp on 84 machines was lost because some nodes were started while the old founders still ran, and joined the old cluster.

## 90 two-core machines: producers sank

We asked for 100 and were given 90, in racks of ten. 300 would have cost more than we had. They started cold, with default settings, at 2M and then 10M records a second.
Each second's p99 was 390 to 1,270 ms. Every node folded, on about a tenth of a core, and had 78 peers. The replica with the hot query took in up to 65 MB/s.

The rule was at fault, and not the load. Any request that met 16 ms of delay was passed down, and its producer stayed there. On shared machines a node is that slow
several times a second, and a producer climbs about once a second. So producers sank until the tree was full. Earlier simulations missed it because their idle nodes were never slow.

It shows at once in the simulator if a quarter of the links are slow at any moment. On 40 nodes with 4 regions, over 3 s:

| Links are slow by up to | Rule | Nodes that took records | Share at the busiest four | Ack p99, ms |
|---|---|---|---|---|
| 60 ms | Spill and stay at 16 ms | 35 | 35% | 193 |
| 60 ms | Spill at 64 ms unless loaded, and stay after 150 ms | 10 | 96% | 173 |
| 60 ms | **The same, and stay after 400 ms** | 8 | 99% | 173 |
| 120 ms | Spill and stay at 16 ms | 29 | 25% | 383 |
| 120 ms | Stay after 400 ms | 26 | 54% | 370 |

A node counts as loaded as its requests come to use half a core, which is the measure that credit already had. A loaded node still spills at 16 ms, and at once.
This replaced the rule that went by the period of ticks, which could not help: these machines were at 10 ms for half of the run.
The 400 ms at first began when the delay was seen, and a home whose link gained 150 ms then kept its producers for about 700 ms. They now include the delay itself.
Pauses alone did not spread producers in the simulator, since little is under way when a node wakes.

When the leader's rack was destroyed, a new leader took about a second, and the shards that we looked at published within 0.6 s. But a few producers' acks grew to 6 s late
over the next 8 s, and the storm counts that against every result. No answer was wrong or missing.

### A stall that is not explained

We blamed that on connections to the dead machines, and a second run says otherwise. It had 47 two-core machines, the new rule, and `--rate 1e7 --warmup 25 --seconds 60`.

| Second of the storm | Each second's p99, ms |
|---|---|
| 0 to 19 | Mostly 300 to 660 |
| 20 to 34. The storm moved at 20, and a rack of ten with a voter and three owners was destroyed at 32 | 2,500 to 5,300 |
| From 35, on 37 machines | About 500, and a few near 1,250 |

So in both runs the stall filled one stay of the storm in one region, and here it began 12 s before any fault. The slowest ack took 4.9 s. Each node had refused 200 to 700 requests,
reruns were 161M of 579M rows folded, the machines were 70 to 85% busy, and all 47 still took some records. Nothing was lost or wrong.

One guess is that the new region's homes were busy, refused, and so cut the hot producers' turns. Both stalls also came just after we had asked for the status,
and the second as a profiler was attached, so we may have caused them. The next run should leave the nodes alone, and log each node's refusals by the second.

## The figures from before reducers

Each row is one run of [the storm](../docs/benchmark.md#several-drivers), with 40,000 queries and no wrong or missing result. The machines were shared cloud VMs of
four cores unless stated. Their traffic passes through tunnels on the same cores, at about 60 MB/s a connection. Delays are p99s of the worst 5 s.

```sh
./millrace bench storm --urls $URLS --rate 55e6 --shuffle --warmup 15 --seconds 60 --share 1 --of 3 --start-at $T --ledger share-1
```

| Machines | Input | Load | Result | What gave out |
|---|---|---|---|---|
| 6 | Plain; shuffled | 12M; 14M/s | 2,383; 2,175 ms | Not profiled. Ramps from 4M/s held no rate |
| 24 † | Plain | 45M/s | 519 ms | The hot query's partials, on one link |
| 24 † | Shuffled | 55M/s | 283 ms | |
| 84 † | Plain | A ramp to 320M/s | Held 300 ms to 28M/s, and 1 s to about 130M/s | The same link |
| 84 † | Shuffled | The same | Held 300 ms to 52M/s. At the end it took about 290M/s at 643 ms, having refused 0.4% | Not profiled |
| 47 of two cores, cold | Plain | 2M, then 10M/s | Most seconds had 300 to 660 ms, also with a rack of ten lost. But for 14 s results were 2.5 to 5.3 s late | Not found. It began when the storm moved, 12 s before the rack was lost. A run on 90 had such a stall too |
| 12, joined by 12 | Plain | 10M/s | 651 ms | Newcomers got shards while they warmed up. That was since changed, and not measured again |

† With `MILLRACE_NODE_OPTS="-Xms4g -Xmn96m -XX:+AlwaysPreTouch"`.

So the rate that is accepted grows with the machines, but the rate that holds 300 ms did not grow past 24. Larger fleets have not been run.

### 1,008 nodes

Twelve nodes shared each of 84 machines, which is 96 to 32 cores. Each had 1,300 MiB of heap, the serial collector and only the quick compiler.
With `--rate 2e6 --producers 120 --send-every 100`, the median second's p99 was 238 ms and the worst 5 s had 457 ms.

| Nodes | Count | Cores each | Messages sent a second | Peers |
|---|---|---|---|---|
| All, which store every tick and can hold batches | 1,008 | 0.04 | 51 | 18 |
| Those that folded in the storm | 107 | 0.09 | 173 | 39 |
| Those that keep windows | 24 | 0.21 | 700 | 181 |
| The leader | 1 | 0.39 | 1,602 | 53 |

With the default 1,000 producers, nearly every node folded, and results were 26 s late. `bench/scripts/one-box --nodes N` runs the lighter load on one box.
