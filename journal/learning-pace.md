# Pacing new queries by what they cost to learn

## Problem

Beside records, a [long request](long-requests.md) went at one instalment every 80 ms. That was wrong both ways. Nobody can subscribe before the reply, so 5,000 simple queries had 4 s of results that were late,
and all to be read back at once. Costly queries still took most of the cores, because each of a node's six graphs learns every query.

`EngineBenchmark -Dburst` gave these for one query, on a busy machine. The storm's own queries take about 9 µs.

| Mix | A graph, µs | A shard, µs |
|---|---|---|
| `varied` | 55 | 17 |
| `utility` | 116 | 23 |
| `services` | 151 | 21 |

The profile of learning is flat. Planning terms is about a third, and decoding the plan a sixth.

## Options

| Option | Verdict |
|---|---|
| Learn the queries gradually, and start them all at a later tick | Not built. About a hundred places take a query's start for the tick that created it, among them the rules of marks and losses |
| Tell the graphs of plans ahead of time | Not built. A costly fold with no query would have nobody to blame |
| Decode each plan once for all graphs | Not built. It saves a sixth, and a worker that lags would hold every decoded plan |
| Pace by the plans' bytes | Not built. Bytes differ fourfold where cost differs seventeenfold |
| **The leader logs what its own graphs take** | Chosen. All nodes learn the same queries, and it needs no report |

Beside records, a worker learns for a quarter of its time, and for less as the leader's cores fill. The request begins in the first half of a second, and pauses while a second's windows close. So a short burst is over, and subscribed to, before its first windows end.

Idle workers learn one at a time, and one that lags is given no work. They had each learnt 128 queries a tick, which for `services` is a whole core. The runs below had an earlier form of that rule, which went by time.

A sweep was reviewed whenever one plan in 128 had changed, so all through a burst, and each review goes through all plans. It now waits for the burst's end.

## Results

These are single runs. Other work kept the machine's load average near 60, and stalls of a second came without any burst, so **delays here prove little**.

| | Before | After |
|---|---|---|
| The review, by itself: further CPU in folding, for 10,000 queries of `varied` beside 90,000 | 1,999 ms | 1,329 ms |
| From the first start to the reply, for 5,000 simple queries beside records, in the simulator | About 4 s, by its rule | Under 0.4 s |
| `query-burst` at 5M/s, three nodes on 8 cores: the worst 5 s | 12,159 ms. It took 1M/s after the first burst | 1,967 ms, at the second burst. It took all 5M/s |
| Registering the storm's 40,000 | 6.0 and 6.2 s | 4.5 s |

With a fixed quarter, `new-shape` at 5M/s added 1,284 ms to the others' p99 in one run, and 7,034 in another at a load average of 120. The optimising compiler took up to two more cores, the collector 0.7 and learning 0.7,
which was more than there were. Once results were a second late, subscribers opened anew, and that kept the loops busy for 5 s. Hence the smaller share on full cores, which is about the old pace.

That was not enough. In one run of each, `new-shape` added 434 ms with it and 152 at the old pace, and the new queries' own p99 was 3.6 s against 5.1. Haste pays only if the reply comes before the first windows end.
So a request that would take over 0.6 s now goes no faster than the old pace. With that, one run of `query-burst` had a worst 5 s of 679 ms, and took all its load. [Later runs](mixes-on-a-cluster.md#the-calm) gave 779 ms, and 197 added by `new-shape`. **Neither scenario passes.**

Registering 100,000 queries of `varied` on three idle nodes and 8 cores took 31.2 s before, and 25.0 s after, in one run of each. **The aim of 10 s is missed.** Compiling takes half, and eighteen graphs with their garbage take most of the CPU.

A burst of 5,000 cost three nodes 3.3 s of CPU. Of that, 1.8 was the optimising compiler, 0.8 the collector, and 0.7 the product's own code.

## What is left

- One review still stops a worker, for about 350 ms with 100,000 plans on this machine. Most of it is laying out the leads afresh.
- A request is compiled on one thread, at about 10,000 queries of `varied` a second.
- The catalog's tables double in one tick, which took 35 ms at 49,152 queries.
