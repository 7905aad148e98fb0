# Splitting shards

## The problem

Window state was pinned to 8 partitions, and a query was never split. A costly query was measured, and then moved to a heavy lane
through an understudy, which took a whole window. Nothing bounded one step: 300 alerts and one 12 MB request made 5 GB of partials, and
every node died again at each replay. Isolation, bounded steps and scale-out each had, or needed, a mechanism of their own.

## One mechanism

A shard that passes a budget splits. That bounds every step without making any resumable, isolates the costly query, and spreads it.
The open question was how a child gets its state, given that a greedy fold must leave in the very epoch in which it blows up.

| Option | Why not |
|---|---|
| A future edge, where each replica divides its state | The parent is stuck before that edge |
| A past edge, with a fork in memory | A stuck parent has merged part of the next epoch, so it has no state as of the edge. A replica past the edge must copy results between stores, and a store whose gap was filled from a replica that had shed the query would copy a silent hole. Stored results have no keys, so a split by key could not be dated in the past at all |
| Restart parent and child from a checkpoint | The bystanders would wait while up to 10 s of the log was folded again |
| Date the split at the epoch that overflowed | Two folders can overflow in different epochs. If the later one asks first, the parent must still do the earlier one, and cannot |
| **Date every split at the parent's floor, and let the child work the log again** | Chosen |

The floor is the newest time of which a replica may have a checkpoint. A replica asks the log to raise it before it saves, which costs
one tick every 10 s. So a checkpoint at or before the edge is always on two disks, and it stays until the child has its own. Nothing that
changes is ever handed over, and the child may start on any node. To the parent and the folders a split is a DROP with an earlier date.
The price is that the child is late by the age of the floor. A shard that comes to be over budget saves at once, which makes that short.

The parent frees the queries at once, and gives their windows through the edge. Until two of the child's replicas have saved a checkpoint, the parent's
floor and the log's cut stay where they are. Budgets count only folds that are above a sixteenth of them, since a smaller one is never worth a shard.
For the same reason, a full node stops nothing that is under a sixteenth of its largest query.

None of these options but the last was built. They were ruled out by reading the code.

## What went wrong on the way

- **A repeated request stopped a query.** A fork of two queries asks to split, one leaves, and the repeat finds a lone query over budget.
  Requests now say whether they are at the limit.
- **Keys that keep rising** split the last slice with every window: 394 forks in one simulated run. Slices are now bounded by the nodes.
- **A replica that had just restarted** reported no progress, so a dropped query was given up from its first window. No stop is now
  dated before the floor.
- **Greedy windows locked out tables**, since both drew on the same room. Windows now count for at most half of it against the others.
- **Measuring is too slow for a flood.** With 120 new per-meter queries, the founding shards were 1.4 s late before the first report
  was acted on. The old rule, that a query grouped like a heavy one starts apart, had been removed as unneeded, and came back.
- **A fork that fell behind stayed behind.** On 24 machines the flood advanced 0.13 s a second, since its reruns all went to the few
  nodes that held the hot region. Backlogs now go to any node, chosen by the batch. The whale then did no better, on 1.2 cores a node:
  its 47 slices each had their own pass, one after the other on the same node. One pass now serves all the slices.
- **That was not the cause either**: it gave 0.25 s a second. The node fetched a rerun's batches one at a time, and a second of one
  node's input is hundreds of them. With 24 in flight the whale was level within 20 s. Both guesses were made from idle cores and not
  from a profile.
- **One seed called a newborn fork's windows lost**, and then went on. The cause was not found. A fork now says so only after six searches.
- **The seeds miss one planted bug.** A replica that takes a partial before it knows of the folder's split passed 400 seeds. Only
  `InboxTest` catches it.

## Where the whale's second goes

Each node logged when every partial, close, join and fetch of a fork happened. On 7 machines, partials had all arrived 130 ms after the
second, and yet each second ended in 20 to 140 small reruns, from 230 ms on. All three replicas of every slice closed at the same instant, on two
threads. Live batches waited behind those closes, and were dropped after 200 ms. So:

- A fork's replicas take turns, as a founding shard's do, but 250 ms apart. Each node first closes the third of its slices that subscribers follow.
- The standbys are sent their partials only when their turn comes.
- A live batch may wait for a whole epoch.

With the first and last of those, on 24 machines, in ms after the second's end:

| The last partial arrives | Every slice has closed | The last of 25 MB is fetched | The p99, as the storm counts it |
|---|---|---|---|
| 125 to 170 | 150 to 205 | 465 to 495 | 829, where it had been 1,173 |

The 2M rows are 25 MB, and go to one subscriber over one connection. One TCP stream between these machines carried 56 to 63 MB/s in three plain
downloads, and the fetch ran at about 80. So the transfer alone uses up the 300 ms. Only a faster link, or fewer bytes for a row, would change that.
The others were 116 ms later at the p99. Their windows closed 30 ms later, behind 77 MB of the whale's partials, and the rest was not broken down.

`giving-way.md` has the flood.

## What is not done

- State that does not fit could be kept on disk and worked in turns. Such a query is stopped instead.
- Slices never merge with each other. A query rejoins whole, through an understudy, so alarms stay in their forks. Windows on measured time [came later](surges-and-rejoining.md).
- Some seeds still fail: see `simulator.md`. Two guesses at why the folds passed their share were wrong: open partials kept by each
  family, and the memory set aside for finishing them. It was the row blocks.
- A shard splits by counted work and state, and moves by backlog. Lateness alone splits nothing: it does not say which fold to move.

## A batch that nobody could be blamed for

One upgrade from 0.1.0, on 1 GiB heaps, left a founding shard standing at its first epoch on every replica, through restarts. Reruns ran 16 times a second and no
partial ever arrived. Stack samples showed the folders filling group tables, so each rerun overflowed and was given up.

A rerun for a founding shard folds its whole lane. `Budget` had two dead ends: an overflow that named no query, and one whose culprits were all in shards that had closed the
epoch, where only the limit on work was lifted. Nothing can be split off or stopped in either, so such a batch is now bounded only by the frame. The wedged folders came
up at once with that change. We did not find out which of the two they had met.

The better cure, a rerun that folds only the partitions that asked, has [replaced](bounded-folds.md#one-allowance-for-a-second) that.

## Late results that are not the shard's

A stricter check of promptness fails about one seed in 1,500. We traced two, and in neither did the query's founding shard lag. Our first guess, a backlog of forks on the
same subscription, was wrong for both.

- In one, the subscription was still replaying 25 s of history when the cluster said that it was ready.
- In the other, the window went out right after the last windows of a like query in a late fork. By all signs that was the name's previous life, and a name's lives are delivered in order.

So the check would need both excuses. A third seed, with a greedy alert in a founding shard beside 160 new forks, was not traced.

## A checkpoint that had let go too soon

One seed of the measured-time simulation gave a hopping window without its oldest pane. A split ends the query in the parent, at a time in the log. On measured time that was turned at once into a last watermark. A replica
that was behind heard of the split early, reached that watermark long before the end, and freed the panes. Its next checkpoint was from before the split's edge, and a replica of the fork began from it.
For a `DROP` the shortcut had been harmless, since nothing ever went on. Now the end takes effect only when the log's time gets there.

The main simulation draws few queries on measured time, and the build runs six seeds of the one that does. The fault showed only because an unrelated change shifted those seeds.

## Two kinds of seed that still fail

Each came about once in 700 seeds, and only on a simulated heap of a few MB.

- A subscriber of queries with dozens of slices never caught up. With 300 kB of memory to plan on, the nodes kept cutting it off as not reading, though it read at once.
  That was [C40](bugs/c40-reader-sent-away.md).
- A query that cannot be sliced, such as an alarm, passed the limit on one step and was stopped, as documented. The check allows no such stop.
