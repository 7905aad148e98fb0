# A crew that folds, and a front that closes

This is the design of release 0.1.0 (`a65595e`). It was replaced by [homes](homes.md) and [shards that split](splitting-shards.md).

## The problem

No cluster of 24 one-core nodes had held 300 ms with 40,000 queries, at any rate. We blamed the fixed cost of closing a partition on
every node, and nodes that called themselves hot too readily. Neither was the main cause.

Unless stated, figures are single runs of 15 to 40 s on 24 shared cloud VMs with four driver machines, and every answer was right. The
hosts took from nothing to a whole core from a VM at times, so differences under about 50 ms in a p99 mean nothing. The current figures
are in [a record of runs](runs/rival-routers.md).

## How we found the cause

Three temporary tools found everything: CPU by thread and for the whole VM, a count of each kind of message with its bytes, and a log
line at each step of a whole second.

| Seen at 1M to 2M records/s | Figure |
|---|---|
| The partials that each node sent | 1.2 MB/s, against 0.55 MB/s of records that entered it |
| What the busiest combiner sent | 2,160 messages and 18.6 MB a second |
| Result delay, with the network's cost on another core | p50 426 ms and p99 889 ms, on nodes that were mostly idle |
| A packet, on a VM with only one core | 60 to 100 µs, counting the kernel, the tunnel and the hypervisor |

A node with a 24th of the load sees almost every group once a second, so folding there shrinks nothing. Spreading the fold, which the
router was built to do, multiplied the work that follows it. All of that went through four combiners, just as the windows were due.

## What was built

| Change | Why |
|---|---|
| **A crew.** The ticks show every node the whole load, from which all work out the same few nodes to fold on | The cost is per folding node, not per record. No reports are needed, so nothing is stale |
| **No combiners for windows** when few nodes fold | They were the slowest step |
| **A front** for each partition gets its partials at once, and does not fold. The other two replicas get theirs every 100 ms | Finishing a partial and closing windows no longer share a core, and two thirds of the mail leaves the critical path |
| A member waits 12 ms after a tick before it finishes a partial | Otherwise each late job made a partial of its own |
| The alerts' combiner waits until it has the whole tick | With a fixed 6 ms it sent each replica about 2.5 messages a tick |
| A node is hot only if far more enters it than enters others | In an even storm 0.2% of ingest is now passed on, where it had been 21% |

These went in together. With the network on another core, they took p50 from 426 ms at 2M/s to 176 ms at 4M/s.

## What failed, or was wrong at first

- **Sizing the crew by the members' mean pace.** Busy nodes look slow, so the crew grew, which made more partials and busier nodes.
  On one-core VMs nodes' opinions of the size ran from 8 to 53. It now follows the quickest members.
- **Refusing by a node's own backlog.** A member that stalled when the storm moved refused its own producers, whose records would
  have been folded elsewhere. Their retries made that second 400 ms late. Admission now asks how long the node's last job had to wait.
- **Judging members by their acks alone.** A stalled one sends none. The age of the oldest unacknowledged job now counts.
- **Moving shards off nodes that trail.** In the first seconds, while code was compiled, five healthy nodes lost their shards. Sparing
  a node its duties is free and can be undone, so that now comes after 0.6 s, and a move only after 10 s.
- **Batches every 10 ms and not 25.** Requests waited about 15 ms less, but nodes used 0.46 of a core and not 0.35. The median
  delay was 191 ms against 193.
- **Ticks and batches every 50 ms,** to save packets on one-core VMs. With 1,000 producers the storm still fell 5 s behind.
- **Our own measure.** Drivers read the cluster's clock from status replies, and on a cold cluster were wrong by up to 100 ms. They
  now use acks.

## Not built

- **More partitions than 8.** The slowest partition is the one with the storm's 50,000-group query, whose median delay was up to 100 ms over the
  others'. A query lives whole in one partition, so finer shards would not shorten that, and each adds a message to every partial.
- **Passing a request on before it is copied.** It is already unparsed, and at 8M/s the two nodes that took the storm kept up.
- **Sending each region to one member.** It would shrink partials most, but a router cannot know a request's keys without matching it.

## The JVM on one core

At 8M/s, with the network on another core. The first row's crew was sized to be 30% busy, and the others' 45%.

| Compiler and collector | Crew | Median delay | Notes |
|---|---|---|---|
| Quick compiler only, serial | 7 to 9 | 203 ms | Each member's folds took a third of a core |
| **Optimising compiler for `engine` and `records` only, serial** | 3 or 4 | 162 to 193 ms | Chosen. The first 10 s of load are seconds late |
| The same, G1 | | 216 to 222 ms | One run had not recovered from its cold start after 40 s |
| Optimising compiler for everything, G1 | 3 | 181 and 284 ms | Still compiling after 100 s |

The serial collector's price is a full collection of 200 to 320 ms when the old generation fills. With a 16 MB young generation and
a heap that was not touched beforehand, collection was 16% of the process's CPU, most of it copying into fresh pages.

## The rivals

All had the fronts, the direct partials and the compiler settings. Ramps of `shifting`:

| Router | Ramp to | Held | Accepted, on average | Worst 5 s p99 |
|---|---|---|---|---|
| `default` | 16M/s | 13.3M/s | 6.6M/s | 719 ms |
| `nearest` | 8M/s | 6.3M/s | 3.3M/s, all of it | 469 ms |
| `credits` | 8M/s | 3.5M/s | 3.3M/s, all of it | 457 ms |
| `round-robin` | 8M/s | none | 3.3M/s | 659 ms |
| `local` | 8M/s | 2.4M/s | 2.7M/s | 867 ms |
| `static`, as it was | 4M/s | 0.9M/s | 1.6M/s | 707 ms |
| `static`, tuned | 6M/s | 3.6M/s | 2.4M/s | 303 ms |

`static` was first handicapped without our knowing: its owners were whichever replicas came first, and made a partial for each late job. Given
the least busy replicas and the crew's 12 ms wait, it held four times as much. With two slow nodes it went from nothing to 1.9M/s, since its
owners now avoid nodes that are spared. `local` and `round-robin` ran on a build half an hour older. `greedy` ran only in the simulator.

"Held" takes the best 5 s, so it flatters every router on noisy machines. At a steady 11M/s the default's p99 was 565 ms. The last second of each
of these ramps was also disturbed by our own script, which read logs on the nodes just then.

## Overload

| Build | Offered | Accepted | p50 / p99 | Last refusal after the storm |
|---|---|---|---|---|
| Folds could spill to every node | 24M/s | 23.6M/s | 251 / 473 ms | None |
| The same | 44M/s | 14.5M/s | 925 / 4,683 ms | 3.6 s |
| No folds on fronts, and the limit grows by the slack | 40M/s | 20.3M/s | 205 / 1,298 ms | 49 ms |

The last two also counted lateness as 50 ms more, for a large cluster's longer way in. With that, `slow-nodes` at a steady 6M/s fell 14 s behind
while its shards were on time, which pointed to the limit on producers holding it below its load. So it was taken out. That was not the whole cause:
the same run was then up to 9 s behind for 17 s before it recovered. An earlier build, at 8M/s on nodes that had been warm for longer, had only two bad
seconds at the onset, so a later change may be to blame. We did not find out.

## Cascade

Letting a late heavy shard ask for work only between whole seconds did not help enough. The others' p99 in the flood was 1,583 ms before it, and
1,207 and 5,503 ms in two runs after. Seen in those runs: syncs of 100 to 400 ms, full collections of 200 to 320 ms, and up to 2.4M result rows a
second for one driver to read. On a node of the crew, the loop had 37% of the process's CPU, ordinary folds 25% and heavy work 20%. So a lower
priority for heavy threads is not enough. The next thing to try is heavy shards, and their subscribers, on nodes of their own.

## Steady rates, before and after three fixes

Checkpoints were then staggered, a query that joins a ladder stopped doubling a second's partials, and chasing reruns stopped being quadratic. We
thought that these might explain why one second in five passed 300 ms, and ran the scenarios again at `18cf9c5`, on two new groups of VMs.

These were the figures before, up to `4ad3a6a`. All but `slow-nodes` had a lateness target of 120 ms for the limit on producers, and not 170.

| Scenario | Rate | p50 | p99 | Worst 5 s p99 | Besides |
|---|---|---|---|---|---|
| `healthy` | 1M/s, for 20 s | 157 | 281 | 287 | Passed |
| `healthy` | 3M/s | 203 | 335 | 365 | |
| `healthy` | 8M/s | 193 | 314 | 395 | Another run on other VMs: 226, 364, 417 |
| `shifting` | 3M/s | 203 | 407 | 453 | |
| `shifting` | 8M/s | 190 | 368 | 399 | |
| `shifting` | 11M/s | 226 | 565 | 611 | |
| `slow-nodes` | 6M/s | 1,330 | 8,551 | 8,767 | Seconds late for the first 17 s of slowness, then p99 283 to 435. Here producers retry what is refused, where in a ramp they abandon it |
| `pausing-nodes` | 3.5M/s | 271 | 435 | 455 | A pause delays both a node's requests and the windows that wait for it |
| `slow-subscribers` | 3.5M/s | 191 | 504 | 519 | The hundred lost nothing. The others' median is as when healthy |
| `overload` | 40M/s | 205 | 1,298 | 1,391 | It accepted 20.3M/s, and stopped refusing 49 ms after the storm. Heaps after a collection grew by 20 to 110 MB |

In `cascade` at 3.5M/s the others' p99 was 287 ms alone, 1,687 by one and 5,503 by 24. The one's p50 and p99 were 496 and 2,016 ms, and 13% was refused.

| Seconds with a p99 of 300 ms or more | Before | After |
|---|---|---|
| `healthy`, 3M/s | 4 of 30 | 3 of 30 |
| `healthy`, 8M/s | 14 of 70 | 9 of 80 |
| `shifting`, 8M/s | 10 of 40 | 22 of 80 |
| `shifting`, 11M/s | 21 of 30 | 8 of 60 |

So the fixes did not remove the late seconds. There are fewer in most runs, but the VMs changed too, and the two groups differ by as much as before and
after do. The p99 of `overload` was worse in both runs. No collection passed 80 ms in the storms of `healthy` at 8M/s or the default's `shifting`, so full collections are not the cause there.

The worst run of the default's `shifting` was also the one whose host took most from a VM, 0.84 of a core. Another lost 0.78 and had a p99 of 318 ms, so that alone does not explain it.

`static` at 5M/s took three tries. In the first, one driver's share got in 0.3M to 0.8M of its 1.25M records a second, and our script began the next run before
it had finished. The second could not start in time, after the run at 3.6M/s that fell 19 s behind. Neither was checked. The third is in the docs.
Every checked run of `static` was on nodes just started, while the default's `shifting` followed a healthy run, so the comparison favours the default.

## One-core machines

With the tunnel on the node's only core, 1,000 producers leave too little. At 1M to 2M/s a typical node spent 15 to 20% of its core in its loop, 15% in
the tunnel, about 10% lost to the hypervisor and under 10% on folds and windows. The slowest VMs had no idle time, and their producers fell seconds behind.

| Producers | Rate | Build | p50 / p99 |
|---|---|---|---|
| 1,000 | 1M/s | Before the crew | 16,863 / 20,463 ms |
| 1,000 | 1M/s | The crew, quick compiler only | 7,243 / 12,567 ms |
| 320 | 1M/s | Before the crew | 3,789 / 6,295 ms |
| 320 | 2M/s | The crew, quick compiler only, 50 ms ticks | 259 / 463 ms |

A last try with the chosen compiler settings gave no figure: in two runs, with 120 and 320 producers, some requests were still unanswered 30 s after the
load, though all 24 nodes reported in and took new queries. We did not find out whether the fault was in those VMs' links or in the product.
