# Heavy lanes: moving a query by understudy, on counted work

This is the design of release 0.1.0 (`a65595e`). It was replaced by [shards that split](splitting-shards.md).

## The problem

One query with 50,000 rows in each 200 ms window is closed on the queue of its shard, folded in the same pass as every other query,
and counts in the lag that makes the cluster refuse records. This was known from reading the code. No run of `cascade` was made
without heavy lanes, so there is no figure for how much they gain.

## Moving a query

1. **Export the fold's state** to the heavy shard of the same partition. It relieves a long window at once. But the two shards run at
   different paces, and each may jump to another replica's checkpoint, so the exported state would have to ride in the old shard's
   checkpoints until the log is cut past it. It also cannot change partition, and delivery must chain two shards anyway. Not built.
2. **Register a successor, and end the old registration at a future time.** A DROP in between would end a query twice, and delivery
   assumes that a life's start and end are in the past. Not built.
3. **An understudy, and a later tick that hands over.** Chosen. Nothing is dated ahead, no state moves, and the same code moves a query
   in, back, and to any partition. The price is one window's size of double work, during which the old shard has no relief.

That delay, with a second to measure and report, is too long when many such queries arrive together. So a new query with the same keys
as a heavy one starts in the heavy lane, and leaves if it proves cheap. This guess is what covers the flood in `cascade`. A flood with
new keys would load the ordinary lanes for about two seconds plus its window's size.

## Counting, not timing

Elapsed time would follow the JIT, pauses and neighbours, and need many seconds of evidence. Counts need one. Merging is weighed far
below its real cost, since it grows with the number of folding nodes and the rate. By arithmetic, at full weight the storm's own
per-meter queries would move in a large cluster. So the budget was chosen knowing the storm's mix.

## A stage for each shard

With one heavy graph, 8 shards at 8 paces would each have every batch folded for all 8. So each heavy shard has its own `FoldStage`. Having
replicas fold the whole log themselves was set aside: it needs no partials, but sends every record to 24 replicas. Neither was measured.

## The share of CPU

Making window steps resumable would touch every loop of the engine, so the kernel preempts them instead. The first choice was
SCHED_IDLE. On a box that others kept busy (3 nodes, load average 50 to 80 on 32 cores, one run each) it froze whole nodes, because the
collector stops every thread and then waits for the starved one:

| Policy | Longest wait to reach a safepoint |
|---|---|
| SCHED_IDLE | 312 ms |
| Niceness 19 | 260 ms |
| Niceness 10 | 52 ms |

Niceness 10 was chosen. Then ordinary computation moved to niceness 5, to give way to I/O, and two heavy threads at 10 had a claim to 40% of
a busy core against it. That was noticed only after the runs below. There are now half as many threads, which makes it 25%; that is not measured on a quiet
machine. Niceness 15 would restore a tenth, but its one run, on a busy box (6 nodes, 400,000 records/s), took the others' p99 from 125 to 979 ms in the
flood, so it was not kept.

## Runs of `cascade`

A 32-core AMD EPYC VM with nothing else on it, a core for each node, C1 only, `--seconds 40`, 4 to 6 s of warm-up, one run each. Delays are p99 in
ms. Every run had 0 wrong and 0 missing windows, the flood's included.

| Nodes | Records/s | Producers | Queries | Variant | Others alone | By one | By the flood | The one | Refused |
|---|---|---|---|---|---|---|---|---|---|
| 24 | 3M | 1,000 | 40,000 | SCHED_IDLE | 1,231 | 2,431 | 1,879 | 14,031 | 35% |
| 24 | 3M | 1,000 | 40,000 | niceness 10 | 971 | 1,663 | 2,047 | 2,521 | 22% |
| 24 | 3M | 1,000 | 40,000 | SCHED_IDLE, serial collector | 1,023 | 3,295 | 3,055 | 9,847 | 28% |
| 24 | 3M | 1,000 | 40,000 | niceness 10, serial collector | 931 | 2,127 | 3,407 | 6,511 | 33% |
| 24 | 600,000 | 120 | 40,000 | niceness 10 | 361 | 377 | 851 | 358 | 2.2% |
| 8 | 800,000 | 120 | 13,000 | niceness 10 | 196 | 295 | 353 | 395 | 0.5% |
| 8 | 400,000 | 80 | 13,000 | niceness 10 | 107 | 175 | 325 | 179 | 0.1% |

The rate of the first four was a wrong guess: the cluster was overloaded before any heavy query. They do show that the lowest priority alone
does not protect a saturated node. None passes. The mark of 25 ms is missed by 157 to 490 ms in the last three.

What is known of the cause: in the last run, safepoints over 3 ms rose from about 20 in 10 s over all nodes to 235, the longest from 18 to 45 ms,
and in the 24-node run one took 374 ms. Heavy work allocates in the same heap. Partials and JSON are also handled on the node's loop. How the
delay divides among these and the share of CPU was not found. Next to try: pacing a late shard's reruns while the ordinary lanes are busy, and
reusing the buffers of partials and results.

## Moving shards off slow nodes

A node's lag alone cannot tell a slow node from a heavy load, but its lag beside the other replicas of the same shard can. A straggler is simply given a
large load in `Staffing`, so the existing two-step move does the rest. It is tested in the simulator only: a node that is slow for 1 s keeps its shards, and one
that stays slow has lost them all within 10 s, with every record counted.
