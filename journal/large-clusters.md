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
