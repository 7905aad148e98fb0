# Homes that are asked for room

## The problem

On 24 one-core nodes at 10M records a second, shuffled input was 6.7 to 8.8 s late, where plain input had 451 ms. We expected partials to be the cause, since every node then sends every group.
They were not. The simulated storm collapsed in the same way with no compiler, and a count of each node's time by message and step showed this:

| Second | Nodes that fold | The busiest node, in cores | All 24 | Records accepted |
|---|---|---|---|---|
| 1, calm | 24 | 0.31 | 4.0 | 1.9M |
| 3, calm | 3 | 1.00 | 2.5 | 0.9M |
| 6, storm | 1 | 1.00 | 2.1 | 1.0M |

Shuffled producers all have one tag, and each climbed its tree until it met a queue. But a node measured its queue from admission on. With 20,000 small requests a second the queue is before that,
in the sockets and the loop, and two thirds of that node's time went on HTTP and tasks. Passing a small request on would not have relieved it either. Partials took 6% of the cluster's time.

The roofline is about 0.7 core for the requests and 1.4 for the rows, so 24 cores have ten times what is needed.

## The decision

Place producers by the CPU that they take, long before there is a queue, and keep spills for what that does not foresee. [The manual](../docs/routing.md#homes) has the rule.

| Choice | Instead of | Why |
|---|---|---|
| Ask the home, which counts the producer at once | Reading each node's rows from the ticks | Ticks do not count requests. And all nodes would see the same room at once, so moves would need chance to keep them from herding |
| An estimate of the producers' own CPU | The process's CPU | Compilers fill a new node's core whatever it takes, and nodes may share cores |
| One first pool of 24 homes for all tags, without replicas, relays or voters | A first home anywhere for each tag | On 300 machines a storm woke 25 cold nodes at each move. On 48, 13 of 21 homes also had shards while 20 nodes idled |
| A request that lacks credit follows its producer before it joins the line | Recalling it from the line | The search takes a round trip, and the rules of order already cover a request that has no way yet |
| Small requests of plain clients stay in the pool | Passing each to its home | In `whale` two thirds were passed on, and a node sent 3,300 messages a second, against 1,200 in the plain storm. This change was not measured alone |

## What each step gained

Each figure is one run's p99 of the storm's worst 5 s, in ms. Other changes landed between the rows.

| | 24 one-core nodes, shuffled: real | The same, simulated | 300 simulated nodes, 150M/s | Cores of 1,000 slow simulated nodes, 2M/s |
|---|---|---|---|---|
| Before | 6,751; 8,831 | 4,047 | 246; 363 | 42 |
| Asking for room, and going ahead of the line | 519 | 140 | | |
| [Hands by bytes](reducers.md#hands-by-bytes) | | | 169 | 31 |
| The first pool | | | 219 | 19 |
| Requests count double on one core, and bytes count | 321 | 143 | | 20 |

The earlier real runs had 15 s of calm and the later ones 25 to 30 s, and the last had a better warm-up too. Idle nodes stopped vouching just before the first pool, which saved about 4 of those 12 cores.

A request took 85 to 110 µs on real one-core nodes, and 45 on larger ones. Counting it double there took the 1,000 nodes' onset from 345 to 291 ms. The same load on 100 such nodes had 293 to 303 ms in three seeds, so that is no safe pass.

Bytes count because some acks fell seconds behind on 96 real machines at 150M/s, where two hot producers fit a home by CPU and not its connections. That cause is a guess. The simulator showed no gain: 279 ms against 261, with other changes between.

## What failed

- **Dropping the several homes of a busy key.** With requests going ahead they seemed needless, but 300 nodes then had 267 ms at the onset, with all of the first requests on one home's link.
  They stay, from 200 kB/s a producer. At 60 kB/s, and down to a quarter of that, every producer that had once caught up stayed shared out for good. That is the likely reason why 279 of 300 real machines folded.
- **Gathering while all are slow.** It helps a large cluster in which all fold. Within the pool it moved producers onto nodes that were merely cold, so a stuck home now gives no room there.

## One partial for a node's fold threads

This was not built. Three real nodes at 20M/s each made 2.2 partials for an epoch of 200 ms, and 3.6 for a whole second. Yet windows took 0.58 core in the storm against 0.42 in the calm, of 5.2 in all,
so every extra partial together costs the replicas under 0.16 core. Combining a partial took about a sixth of what three replicas' merges of it do. That leaves about 1% of the CPU to gain, for one more step before each close.

## What is left on 24 one-core nodes

Plain input had 811 and 1,003 ms. Each run had a second whose partials came nearly a second late, and alerts were then late too. We did not find why. These runs had reducers, and two earlier ones without had 451 and 607 ms,
so whether reducers pay where every node has one core and folds is still open. In `whale` the nodes were 83% busy, the others' p99 was 3.6 s, and windows of the whales themselves were not delivered in the run.

## The flood on one core

In `cascade` on four one-core nodes with heaps of 760 MB, the flood's own threads took only a tenth of each core. But its forks filled the old generation every 2 to 5 s, and each full collection
stopped the node for 240 to 400 ms. Young collections went from 8 to 20 ms. No rule of scheduling reaches that, so the 25 ms would need a concurrent collector there, or forks' state outside the heap.
