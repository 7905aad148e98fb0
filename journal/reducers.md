# Reducers

This is the design of releases 0.4.0 and 0.5.0. [One route for partials](one-route-for-partials.md) has replaced its origins, its combining tree and its rule for hands.

## The problem

The storm's query per meter makes a partial of about 1.2 MB on each busy folder, and all of them went to one thread. Merging costs about 10 ns a byte, so 100 such folders need 1.2 s
of that thread for each second. Merged beforehand, they are 1.2 MB again, or 12 ms. The floor with a second stage is therefore one finish, one deal, the merge of a few partials' worth on each reducer, and that last merge: about 70 ms.

## What we built

[The manual](../docs/folding.md#the-route) has the steps. These are the choices behind them.

**Hands are joined only if they come from the same partials.** The first design had a replica take the first copy of each hand, once that covered the epoch. That is wrong. A first run may hold a query's
groups in a large entry, which is dealt by key, where a rerun of the same batches holds them in small ones, which go to one hand whole. One hand from each would count some groups twice and lose others.
Dealing everything by key would rest on two graphs making the same groups, and the engine promises only that they mean the same. So each partial gets a random 64-bit origin, and a hand lists its origins.

**Reducers ask for nothing.** With a chaser in each, 128 reducers would question 200 folders, and one that woke from a pause would have old epochs folded again for nobody. Instead the replica asks the reducer what it
lacks, as a bit for each batch, and its own chaser does the rest. Lost batches are then reported as they always were.

**Two reducers do each hand.** With one, its death would cost the time to notice and a second sending, on top of the usual delay. We did not build that.

**Folders keep their dealt partials for a second.** When both reducers of a hand are lost, the epoch goes the old way without being folded again. On 100 nodes those two seconds had 547 and 579 ms, and 0.4M of 100M rows were rerun.

**The combining tree stays.** It serves the lanes that close at every tick. Dealing those into 64 hands would cost each folder 5,000 messages a second.

**Forks have no reducers.** They are already split by key.

## What each step gained

The figure is the p99 of the worst 5 s in `simulator/storm`, in ms, with seed 1 and plain input. Other changes landed between the rows, so small differences mean little.

| | 47 slow nodes | 100 nodes | 300 nodes |
|---|---|---|---|
| Before | 3,919 | 421 | 2,015 |
| [No stampede](bugs/rerun-stampede.md) | 599 | | |
| Reducers | 365, with marks | 445 to 511 | |
| Reducers get each tick at once | | 165 | 471 to 539 |
| A busy key has several homes in the calm | | | 246 |

- **Late ticks.** The leader picks idle nodes, and idle nodes are sent their ticks a few at a time. Three seconds after its last batch, a reducer fell 200 ms behind, and replicas went round it.
- **The onset.** On 300 nodes the hands were joined 70 to 100 ms after each second, yet the run failed. The hot region's 25 producers each sent 3 MB to their one home before a reply could move them. Those requests waited up to 409 ms,
  which the benchmark adds to every window that holds them. Giving every key several homes would make nearly every node of a large, quiet cluster fold, so only producers over 60 kB/s are shared out.
  The 47 slow nodes are below the size at which that begins, and a later run of them had 627 ms at the onset and about 230 ms otherwise.
- **Sending the bulk ahead** of the epoch's end made no clear difference with reducers (381 ms with it, 413 without, on 24 slow one-core nodes), so it stays.

Dealing is charged at 8.5 ns a byte in the simulator, as a merge and a write. Timed with 40,000 queries and shuffled input, where most entries are only copied, it took 1.2 ns.

## Where they do not pay

We first turned reducers on from 16 folders, where the simulator showed neither gain nor loss. Real processes showed a loss. These are 24 one-core nodes on one 32-core AMD EPYC VM, with
`--rate 10000000 --warmup 15 --seconds 15`, with reducers off and on in turn. No result was wrong or missing.

| | Worst 5 s of the storm, ms | Of the calm | Cores in the storm | Of them, windows | Messages a second, a node |
|---|---|---|---|---|---|
| Plain, off | 451 | 6,047 | 13.0 | 1.1 | 1,240 |
| Plain, on | 1,087 | 6,847 | 14.7 | 0.7 | 1,819 |
| Shuffled, off | 6,751; 8,831 | 7,743; 9,023 | 16.3; 16.1 | 1.5 | 2,040 |
| Shuffled, on | 16,639; 16,191 | 13,695; 13,759 | 18.9; 17.4 | 0.8 | 3,210 |

Every run was lost in the calm, where the compilers took 6 to 7.6 of the 24 cores. The shuffled storms were still repaying that backlog, so each core that reducers took counted several times.
Two thirds of the nodes were reducers, and none had a core to spare. So the threshold is now 32 folders. That number is a judgment between this loss at 24 and the simulated gain at 46. No real run has yet shown a gain.

## Hands by bytes

The leader at first counted only folders. On 1,000 simulated nodes at 2M/s, 64 hands for every lane made 124,000 messages a second of 100 bytes each, which took 15 of 55 cores. Nodes now report the sizes of their partials.

We first gave every lane hands by its bytes, from eight folders on. These are 24 one-core nodes at 10M/s, with [homes that are asked for room](room-for-producers.md). The real runs had 30 s of calm. Each figure is one run's worst 5 s, in ms.

| | Plain, simulated | Plain, real | Shuffled, simulated | Shuffled, real |
|---|---|---|---|---|
| No reducers | 341 | 607 | 140 | 519 |
| Reducers for every lane | 188 | 447 | 167 | 843 |

That real gain [did not repeat](room-for-producers.md#what-is-left-on-24-one-core-nodes) in two later runs. The table does show where there is none to be had. Plain input gives one shard 14 MB of each second's 16. Shuffled input gives each of the eight shards about an eighth, which is all that eight hands could do.
So below 32 folders a lane has reducers only if some partial is lopsided. In the calm, the home of a region with a query per meter already has 540 kB of its 700 in one piece, so they are seated before the storm.

The shuffled run also sent half as many messages again. Every replica's node questioned all 16 reducers once an epoch was 50 ms late, which it always was. A node now asks about one hand.

We suspected that combining, which knows no queries, was slow. It is not: in a profile it took about half of what a shard takes for the same partial. On 48 real machines, dealing and reducing were 2.6% of the CPU.

With hands by bytes alone, the first storm second on 1,000 slow nodes had 353 ms, since it was dealt as the calm's had been. Hence the eight hands a second that a lane always has.
