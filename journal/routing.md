# Where each step runs

This is the design of release 0.1.0 (`a65595e`). It was replaced by [homes](homes.md) and [credit](credit.md).

**Problem.** The storm enters through a few nodes, and moves. A simulation with assumed costs and no window state had recommended
a rule: run here if quick, else at the best of 64 neighbours by their acks, with hedges. The aim was 3x the rate of static placement
on 24 one-core nodes. That rule, now `nearest`, did not reach it. This file is its story; [crew.md](crew.md) tells what replaced it. The current figures, for every rival, are in `docs/routing.md`.

## What static placement means here

An entry node cannot know which queries a record matches without matching it. So `static` sends every batch to the 8 owners of the
partitions, and each folds it with a graph of only its own queries, and sends partials straight to the replicas. Folding with the
whole graph and throwing 7/8 away would have been simpler, and unfair. Static has a real advantage: each shard gets one partial an
epoch, where routing gives it one from every node that took a job.

## Attempts on 24 nodes

Both were `shifting`, 40,000 queries and a ramp, on a quiet 32-core machine. Neither gave a rate that held.

1. Default JVM flags, a 15 s warm-up, 1,000 producers. The nodes averaged 95 to 99% busy under every router, and delays were 5 to
   20 s. On 8 nodes, CPU by thread then showed the C2 compiler taking up to half of each core, still after 40 s.
2. C1 only, 320 producers, a ramp to 32M/s. This was before the whole-second lane, and before reruns learnt to wait for a first run.

| Router | Accepted, on average | Worst 5 s p99 | Cores |
|---|---|---|---|
| `first-fit:20` | 4.1M/s | 879 ms | 18.6 |
| `local` | 3.5M/s | 727 ms | 15.5 |
| `default` (a run disturbed by its host) | 2.3M/s | 3,551 ms | 20.3 |
| `round-robin` | 2.2M/s | 699 ms | 19.3 |
| `static` | 1.9M/s | 1,151 ms | 15.0 |

## Wrong guesses

- **That the fold is the cost to spread.** On 8 nodes at 3M to 8M/s, the loop took 27 to 29% of each core, the disk threads 9 to
  11%, and folds and windows together 15 to 28%. So binary requests are passed on too, when a node is hot. The steps were not
  timed apart.
- **That a hop is nearly free.** In the 24-node runs, the routers that spread most used 4 to 5 more cores than `local`. The likely
  cause, not confirmed by a profile, is that each node that folds part of a hot region makes its own partial of up to 50,000 groups.
  `first-fit` was an attempt to keep those nodes few. On 8 nodes it held 3.2M/s against the default's 2.9M/s, and after the next
  change 4.1M/s (at both 25 and 50 ms) against 4.5M/s, though it refused far less. In the herding run its longest delay was 197 ms
  against 127 ms. That is no clear gain, so the default stayed.
- **That an unanswered request weighs like an unanswered fold.** It is mostly waiting for its tick. It now counts a third.

## Herding

Real nodes in the simulator, 300 of them, 30 hot:

| Router | Longest delay | Refused |
|---|---|---|
| `default` | 127 ms | none |
| `stale:200` | 129 ms | none |
| `credits` | 139 ms | none |
| `first-fit:20` | 197 ms | none |
| `greedy:0` | 2,242 ms | 55% |
| `greedy:200` | 3,195 ms | 63% |

Greedy floods a few nodes even with no added age, since it does not count what it has just sent. A first model charged every CPU
task 5 ms, the shards' merges too, and gave `stale:200` 1,202 ms with backlogs of only 40 ms. Now only the fold step's tasks cost that
much, so this scenario says nothing about the cost of merging. With 1,000 nodes, 30 hot ones did not fit in a 14 GB heap, so that
run has 10.

## Admission

The first version refused everybody at a node once a job had waited 120 ms, and everybody everywhere at 2 s of lag. Between those,
shards could fall seconds behind. Now a node tightens its limit once a queue stands, the leader limits each producer's rate, and both
start with the heaviest producers (`docs/overload.md`).

- **The age of the oldest unparsed request** warned too late. In a simulated 2x overload a light producer had 12 of 100 requests
  refused. The wait is now estimated from the bytes queued.
- **The tight limit for everybody** did harm on cold nodes, where a retry of a small request costs as much as taking it. Producers
  under about 100,000 records a second now get more room.
- With `local` on 8 nodes, offered up to about 3x what it accepted, worst 5 s p99 stayed at 243 ms in one run and reached 455 ms
  in another. The `overload` scenario has not passed at twice a cluster's capacity.

## Open

- A neighbour's refusal goes back to the producer, even if another node has room. With NDJSON, the default refused some requests
  in seconds whose p99 was well under the bound. Whether this is the cause is not known.
- Delay often peaks in the two seconds after the storm moves.
