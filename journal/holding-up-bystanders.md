# What a bystander waits for

## The problem

In the [soak](runs/soak-and-second-check.md), an unrelated stream's results were up to 64 s late and its acks 138 s, and nobody knew why. A founding shard closes an epoch only when every stream's batches are covered. So a
bystander waits for the greedy stream's fold, for the split, and for the rerun, once for each round. Once shards are late, ingest is refused too.

## How it was found

A scratch build logged each founding fold and step that was slow or given up, with its CPU time, wall time and counted work, and twice a second each share, the lag and the age of the cut. A script printed those
lines for each late spell. That one table, CPU against count, found more than any profile. Sampling stacks from inside the process disturbed it, and was dropped.

## Causes

All on three nodes with 1 GiB heaps that share one 8-core VM with the clients.

| Worst delay | Cause | Now |
|---|---|---|
| 52 s | At the limit of 2,048 forks nothing could be split off, so each round stopped one of 1,000 alerts | Founding shards have 512 forks more. One overflow makes at most four from each, and those split further in the background |
| Over 10 s | An overflow named only the folds whose turn had come, so 500 random queries took many rounds | It then takes 32 rows through all folds with work traced, and names those without which the batch would be light. The rest of the block is broken off |
| 5 s | Casts, long patterns, text in keys and wide sums took up to ten times their count | They count more. A batch's allowance is halved and spread over its rows, so it runs out early |
| 6 s | Counts were then wrong again, by 25 times, after a change in the index: one row cleared 2,048 places | Fixed, and a batch is now given up after 150 ms of CPU whatever its count |
| 3 s | Deleting hundreds of forks' results took all eight disk threads, and the logs waited | Forks have three of them |
| 4 s | A founding step could add 25 MB of alarms' keys, in 32 shards at once, or read 100,000 values for each of 100 windows | It may add one piece, and what it reads counts as output |
| 2.6 s, acks | A new connection waited behind 6,000 others to be accepted | All that wait are accepted at once |
| 1.4 s | Small batches that a worker had in hand each overflowed in turn, with the queries that had already been split off | They are left to reruns |
| 1.6 s | A burst of CREATEs went into every graph before any stream's next batch | [Instalments](long-requests.md) |

## Time, after all

[Counted work](bounded-folds.md#counted-work-not-time) was chosen because cold code would blame the innocent. But counts drift with every change to the engine, and the promise is about time. So time is a backstop, with four guards:

- It is the thread's CPU time, which a pause does not add to.
- It holds only for a first try.
- Work that is over 32 times slower than its count is taken for cold code.
- Blame is still by count, and never falls on a fold that few of the sampled rows match. With nobody to blame, the batch is rerun untimed.

At first it held only where the cluster had a second stream, for fear of cold code. That gave users a path that no benchmark took. With the condition gone, the storm with no warm-up gave up no batch, even on a machine
with five times more threads than cores: its slowest fold took 61 ms. Nor did the mixes `web`, `usage` and `topics`. `drawn` did once: 152 ms for 861 rows, of which under 1 ms was counted, and 11 innocent
folds were forked. Counts have been short by 25 times at worst, so time now counts for at most 32 times the counted work.

If most of a stream's folds must go from such a batch, the rest go with them. The leftovers had cost two or three more rounds, mostly in walking an index built for those that had left.

## Tried, and not kept

| Tried | Result |
|---|---|
| Founding threads at the priority of the sockets' | 2.5 s against 2.2 s on the same seed |
| Forks' checkpoints as one of the background disk queues | As one among a thousand it starved. New forks waited up to 114 s to start, and held the log's cut |

Fair turns between streams for credit were not built: no trace showed a bystander waiting for credit except while shards were late.

## What is left

The bound of 1 s is still passed now and then. The [soak's page](runs/soak-and-second-check.md#where-it-stands) has the figures.

- **One round is still about 200 ms of CPU**, and then a tick and a rerun. Three nodes, their compilers and the clients share eight cores, so a fold's wall time is two to five times its CPU time.
- **Readers that never read.** Each takes some 300 kB before its socket is full, and 6,000 of them keep every HTTP thread busy for seconds. That multiplies any round that comes meanwhile.
- **Full collections** take 200 to 450 ms when tables and forks fill the heap.

The cure by design is for a founding shard to close each stream's epochs apart, so that no stream waits for another's round at all. Coverage, checkpoints and progress are all kept by shard, so that was not attempted.
