# The quickest answers: ticks, windows and delivery on hosts that lose time

## The problem

[On 300 machines](where-the-time-goes.md), half of the replicas had their last partial at 108 ms, and the last primary closed at 205. That primary's host was losing time in 30 seconds of 30.
Its two spares had the same partials, and were waiting 80 and 160 ms for their turns. Three more hosts were each on the only way of a result: a relay, the leader and the subscriber's node.

A host is robbed for a few seconds, in slices of 10 to 100 ms. A report takes 250 ms to come, so any choice pays for the first slices, and the verdict goes by the worst second. Only a race avoids them.

## What was built

All of it needs a **spacious** cluster, of 12 nodes or more. There no node has over two founding replicas, so a spare takes no core from many primaries. Three nodes behave as before.

| Hop | Now |
|---|---|
| Close | All three replicas close at once. That adds no work, so it asks for no spare CPU. The first version did ask, and so waited just where replicas differ most |
| Feed | It follows all three, reads a large window from the replica that was first, and does not wait for other shards |
| Up the tree | A node that sends batches also submits straight to the leader |
| Down the tree | A node that needs each tick at once also gets it from a second relay |
| Leader | It hands over to a voter that is 8 ms quicker. A node's slowness now includes how late its 50 ms timer runs |
| Subscriber | The Java client opens a second feed, on another node |

## What each gains

These are simulated, with `simulator/storm --noisy --nodes 64 --cores 2 --delay-us 1000 --rate 1e6 --queries 500 --producers 200 --seconds 30`, one run each with seed 1, and so with the same thieves. They are from before the races of the entry and
fold hops, which take most of each figure. The model's subscribers follow one node. Times are in ms.

| | A second's p99: mean; worst | Seconds over 300 | From a second's end to its last window: mean | A second's ack p99: mean | Cores |
|---|---|---|---|---|---|
| None | 333; 507 | 19 | 167 | 156 | 2.44 |
| All | 268; 483 | 9 | 141 | 113 | 2.84 |
| All but the tree's second ways | 317; 431 | 20 | 147 | 151 | 2.54 |
| All but the close and the feed | 282; 429 | 12 | 161 | 104 | 2.69 |
| All but the handover, of which there were 3 | 285; 509 | 11 | 143 | 122 | 2.85 |

The tree gains most, and gains it for acknowledgments. The worst second did not improve, and one seed cannot tell 20 ms from noise. So the handover's gain is not proven.

## The subscriber's node

`experiments/second-feed/run` starts 12 real nodes with a trickle of records, and two thieves that spare the leader and the producer's node. It follows 16 queries with 24 subscriptions in each of three ways at once.
With so few records, the time from a second's end to its last window is nearly all these hops. Each row is 60 seconds of one run. No window was repeated or missing.

| Nodes | Subscriber | Median | 90% | Worst | Seconds over 60 ms |
|---|---|---|---|---|---|
| Before | Stays | 39 | 106 | 166 | 19 |
| Before | Stays, another 24 subscriptions | 20 | 104 | 143 | 16 |
| Before | Moves when progress is 30 ms late | 14 | 100 | 107 | 13 |
| After | Stays | 14 | 73 | 100 | 11 |
| After | Moves | 12 | 65 | 100 | 6 |
| After | Follows two nodes | 12 | 54 | 86 | 5 |

The aim was 60 ms in the worst second, and it is missed. Probably some subscription then had both of its nodes robbed at once, which was not traced.
Moving does nearly as well as racing here. But it pays for the first slice of every spell, and each move costs a tick and a read from every shard, just when a node is in trouble.

**Why the second feed only brings windows.** Two equal feeds would each need lives, ends, notices and progress merged. Instead the first stays the authority. The second begins at the subscription's cursors, gives what is new, and hangs up at any line
that a window must not overtake. It can leave nothing out, since it never skips a line.

It doubles the writes and the bytes of delivery: on 24 one-core nodes, 0.3 to 0.5 cores. So the node decides. It serves one only while under 60% busy, and ends it at 85%. A small cluster never invites one.

## In the storm

These are single runs on 12 one-core nodes of a shared machine, at 2.5M records a second with 20,000 queries. The later ones also have the other hops' races and the new warm-up, so they do not show this work alone. All failed the verdict.

| Scenario | The storm's worst 5 s | What its slowest seconds waited for |
|---|---|---|
| `slow-nodes`, before | 4,319, with marks | Not traced |
| `slow-nodes` | 479 | In the first second, a fold on the throttled node, which ended at 439. Four seconds in, subscribers that were still on that node, which wrote at 339 |
| `pausing-nodes` | 455 | Batches that were copied within 80 ms and answered after 200 or more, and last partials at 176 to 302 |

In those two a spare was first for over 60% of the shards' seconds, and the slowest shard closed 11 to 29 ms after its last partial in the storm's slowest seconds, and 34 to 122 in the load's first three. Compilers kept the nodes over 60% busy, so few can have served second feeds.
That is the next thing to mend: a throttled node keeps its subscribers until the leader calls it slow.

On 48 real two-core machines, with 30% of hosts robbed at a time, the slowest shard closed 26 to 52 ms after its last partial in the six slowest seconds. The slowest node then took 67 to 202 ms more to write.
How many of its subscribers had their windows from a second node by then was not recorded.

With all 24 nodes' cores full and the input shuffled, a shard closed 140 to 160 ms after its last partial. Each partial was a task of its own, which waited for the one computing thread behind a fold. Those that wait together are now merged in one task.
That was found by reading, and its gain has not been measured. The close itself was not profiled on a small node.

## Moving state within a second

The first version moved a node's shards as soon as it was plainly slow, after 0.8 s. `HomesTest` showed the price: a stumble of 2 s moved the shards for a minute, and with them the order of the homes. A move also copies every kept result.
Once the quickest replica answers, one slow replica costs no time. So state now leaves at once only if a second replica of the shard is slow, and otherwise after 4 s, as before.

## One figure

`Reports.expectedDelayMs` is a node's slowness, its backlog, and the time by which its report is overdue. Placement and the choice of voters ask it. `NodeHealth` and the lead leave the backlog out, since that follows a node's duties:
the home of a hot key would be called slow, lose its subscribers, and pass the name on with the key.

A new leader counts every silence from zero. So the lead stays while a node is down, and while a stream has too little patience for that.

## The leader on 300 nodes

We suspected `Waits`, which goes through members and their producers. These are CPU times in the simulator's JVM, with 300 nodes, 1,000 producers and the leader paused for 1.5 s.

| Step | Calls | Each |
|---|---|---|
| `Waits.look`, only during a stall and at most every 40 ms | 51 | 0.74 ms |
| `Waits.onSign` | None in that run. A node sends at most four signs a second on each topic | |
| A tick's decisions | 360 | 0.35 ms |
| Those with the review of all controllers, every 200 ms | 56 | 9.5 ms, and 35 at most |

So `Waits` was left alone. The review ran inside a tick's proposal, and could fall on every tick that closes windows. It now waits for the next tick, and no longer searches all members for a seat that needs no change. It was not timed again.

## 9,000 subscribers

At 2M records a second on three nodes and 8 cores of a shared machine, each node wrote 3,000 progress lines in one burst, 70 ms into the second, among the windows. A crowd's lines are now spread over the period.

| One run each | Median delay | The storm's worst 5 s | The calm's | Delivery, cores | Collector |
|---|---|---|---|---|---|
| One burst | 180 | 391 | 815 | 1.77 | 0.94 |
| Spread | 160 | 403 | 1,119 | 1.85 | 0.92 |

Both failed the verdict. Their worst seconds had slow copies, and in the second the driver lagged by 635 ms. Delivery is near its floor: 90,000 progress lines a second, at 17 µs each in the kernel, are 1.5 cores.
The collector's share is five to ten times the usual. We guess that it is G1 refining the cards that each line dirties in its long-lived connection, and did not check.

## Marks on arrival time

A window that holds a whole stall is spared only on a stream with a watermark, and that stays so. The other streams have nothing that shows whether a producer's backlog has landed: a gateway that sends one request at a time
[has no hole in its numbers](sick-machines.md#marking-only-what-may-differ) while it is still behind. The client's own queue does not show it either, since that backlog lies in the gateway.

Windows also still wait up to 350 ms for a serving node that is silent. Deciding the mark from the silence so far would end that wait, but a window that ends 100 ms into a stall would lose its mark, which `StallOnsetTest` demands.
