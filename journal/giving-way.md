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

## What stops the target

The mark is 25 ms, and the flood still added 70 and 472 ms. Resting harder protects the others, and starves the forks. The work
itself has to shrink: each of the forks reads every batch and sends its own partials. One pass for all the forks of a stream is the next
thing to try. Neither `whale` nor the case of 24 machines was run after this change.
