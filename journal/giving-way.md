# Why a flood delayed the others

## The problem

On 24 four-core machines at 10M records a second, `cascade` took the others' p99 from 391 to 4,991 ms, and 6% of records were refused.
Nodes used 2.4 of 4 cores, so the cores were thought not to be the limit. That was wrong: the figure counts only the node's process.

It was repeated on two sets of 8 four-core machines, with `--rate 3e6 --warmup 12 --seconds 40 --seed 5`. Their traffic passes through
tunnels on their own cores, so a byte costs more there than on most networks.

| On a node | Before the flood | In it |
|---|---|---|
| The machine is idle | 25 to 45% | 3 to 17% |
| Bytes sent | 10 to 50 MB/s | 50 to 250 MB/s |
| Mean wait for the loop | 1 ms | 8 to 34 ms |
| CPU of the loop | 0.4 cores | 0.2 to 0.3 |
| CPU of the background threads | 0.01 cores | 0.5 to 0.8 |
| CPU of the collector | 0.06 cores | 0.3 to 0.5, in pauses of up to 161 ms |

So the loop was starved, and not overworked. A low priority holds back a fork's own thread. It does not reach what that thread causes:
partials and fetched batches in the kernel, and garbage. Reading the code showed one plain waste too. About 90 forks ask the same
node to rerun a batch, so that it is fetched once, but the node did not keep what it had fetched.

## What was tried

Fetched batches now stay in the batch cache for up to 5 s. That is in every row but the first two, and was not measured alone.
A *rest* is a pause of a background thread after a step, as a multiple of the time for which the step was kept off a core.

| Option | Others' p99: alone, in the flood | Also |
|---|---|---|
| As it was | 301, 6,879 ms | Acks took 11 s |
| A heap of 6 GB, touched at the start | Not read | The loop still waited 8 to 16 ms, and ingest halved |
| Always rest 3 times | Not read | The loop waited 5 ms |
| Always rest 15 times | 663, 491 ms | One heavy query, with no flood, fell 2.6 s behind |
| Rest once for each 8 queues that wait, up to 8 times | 291, 1,847 ms, and on the other set 381, 1,359 ms | Acks took 1.5 and 0.9 s. The first run refused 2,563 of 127M records |
| **Once for each 2, up to 16 times** | 333, 403 ms, and on the other set 383, 855 ms | Acks took 144 and 394 ms. 32,063 and 4,243 records were refused, at times that were not noted. The one heavy query took up to 0.8 and 2.1 s |

Each figure is one run. Only the 1,359 and 855 ms runs waited for the flood to catch up. It took 102 and 197 s, with no window wrong or missing. The
one wait for it before the change was given up after 120 s. The one heavy query's worst window took 1.1 and 1.8 s, against 0.6 s before.

Time off a core is the signal because it needs no report and no tick, and is small on an idle machine. Counting the queues that
wait spares a few forks that keep up.

## On 24 machines: bytes, not time

On 24 four-core machines at 10M records a second (`--warmup 10 --seconds 70 --seed 11`), that rule was not enough. The background threads were
already down to a quarter of a core, and a third of each machine was idle. Yet every second of the flood was late.

| On a node | Alone | In the flood |
|---|---|---|
| Bytes sent | 5 to 16 MB/s | 30 to 90 MB/s |
| Collections in 10 s, and the longest | 2 to 8, 59 ms | 20 to 70, 105 ms |
| The compilers | 0.05 cores | 0.28 at the onset |

One TCP stream between two of these machines carries about 60 MB/s, so the flood filled the links. The harm goes with the bytes that a fork makes, and
time off a core does not measure those. Three things made bytes for nothing:

- A backlog's reruns went to helpers, which fetched the batches. Forks drift apart, so the log crossed the network again for each. The holders now
  share the backlog, and read it from their disks. Helpers had been added on a wrong guess: see `splitting-shards.md`.
- A node forgot after 500 ms that a fork was behind, and went back to folding live batches for it. It now remembers for half of the lag.
- Each replica that was behind went through its first epoch's batches on every tick, which was 5% of a core on the loop. The answer is now kept.

| Option | Verdict |
|---|---|
| ZGC, with 6 GB touched at the start | On 8 machines the others' p99 was 3.9 s before any flood. Not pursued |
| Rest by the wait for the loop | Not built. That wait was 1 to 3 ms in the flood and 0 to 2 ms beside a whale that must not be slowed |
| Limit the bytes of reruns only | Not built. The onset is live work, and it is the worst second |
| A fixed limit on bytes | Not built. A crowd on an idle cluster would never catch up |
| **Rest for each byte allocated, by the square of the crowd and of how busy the loop is** | Below |

Each factor spares one case: forks that make little, a few forks that keep up, and a cluster with nothing else to do.

| Rule | Others' median: alone, in the flood | p99 | Refused |
|---|---|---|---|
| Time off a core | 116, 359 ms | 239, 667 ms | None |
| Bytes, at 300 ns each | 107, 183 ms | 177, 435 ms | None |

These runs did not wait for the flood to catch up, so its own windows were not checked.
