# What a result waits for on three quiet nodes

## The problem

On three nodes and 8 cores at 2M records a second, the worst 5 s took about 100 ms and alerts 48, though a sync takes 1 ms and the cores are 40% busy.
Temporary marks noted each round, tick and stage, each task over 0.25 ms, each pause, and each ack and window in the driver. The figures are in ms, from a quiet 32-core EPYC VM with Java 17.

## The timeline

| After the multiple that a tick is for, medians | An alert | A whole second, its last shard or row |
|---|---|---|
| The round leaves | -1.6 | |
| It is durable | 1.1 | |
| Every node has the tick | 3 | 3 |
| The last partial is finished | 5 | 12 |
| Closed | 7 | 28 |
| At the subscriber's node | 7 | 34 |
| Written | | 46 |
| Decoded; for a second, its 99th percentile | 8 | 53 |
| Add the longest wait to be accepted, in that tick or second | 13 | 33 |

**The slowest request of a second is one that was due as the last second ended.** In 24 seconds of 26 it was accepted 23 to 59 ms into the second. Eight shards close then, and a loop or a disk thread waits up to 4 ms for a core at each hop, so a round or two miss their ticks.
So the burst counts twice. It makes the alerts' p99 too: two thirds of the slowest 2% were in a second's first 60 ms, and half overlapped a pause. From 100 to 950 ms into a second, nine alerts in ten took under 30.

A node paused for 8 ms about every 2.5 s, and the driver for 4.6 ms every 1.6 s.

## The deliberate waits

| Wait | At most | What it buys |
|---|---|---|
| An HTTP thread between polls | 1 | 0.1 to 0.25 cores. Without it alerts took 47 and not 48, which is noise |
| The loop's look for requests | 3 | Nothing waits for it, since a round first takes all that has come |
| A batch for its round | 10 | One sync and one tick for all. A period of 5 ms [costs a core](one-pace.md#why-5-ms-went) |
| A holder for the round's other copies | 2 | One sync and not three |
| The leader for the round | 5 | One tick and not three |
| A batch that missed that, for the next multiple | 10 | Nothing much. See below |
| A second's windows, for the other shards' | 10 after the last | 1,800 fewer writes a second |
| Spares, for their turns | 80 and 160 | The cores, for the primaries |

The Raft beat and the progress beat are not on the path.

## What was tried

Each was switched on and off from second to second inside one run, so the figures are medians of about 15 seconds each. "Decoded" is a second's 99th percentile.

| On the quiet VM | Closed | Decoded | Longest acceptance, and its 90th percentile | Alerts, 90% | Verdict |
|---|---|---|---|---|---|
| As it was | 28 | 53 | 33; 46 | 31 | |
| **A second tick** for a batch whose sender missed the last round | 28 | 55 | 32; 35 | 27 | Kept, at the shortest period only. It makes one tick more in a hundred |
| **No gathering** | 32 | 51, and 38 for the median row against 43 | 34; 46 | 30 | Taken in, and then out again. See the last table |
| The bulk of a partial goes twice as early | 36 | 59 | 32; 38 | 33 | Worse, since the rest is then larger |
| It does not go ahead at all | 43 | 72 | 36; 40 | 31 | Much worse |
| No gap between polls | 28 | 53 | 32; 41 | 28 | Within the noise |

Those two rows on partials showed what to do. A round is durable about 1 ms after its multiple, so the closing tick was mostly dated after the second's end, and its records were in the next second. The partial had been whole for 10 ms, and waited for a tick that added nothing to it.
**Now such a tick is always a millisecond late, and partials go at the tick before.** A partial that is still open goes before the next epoch's batch is folded, and not after. On a VM that lost a tenth of its time, the best fifth of the seconds closed at 29 and not 44, and were decoded at 49 and not 70.

| Also kept | Evidence |
|---|---|
| A pause that would fall at the end of a second is brought forward (`EndOfSecond`) | 1 of 145 and 4 of 130 pauses came within 60 ms of one. Before, a node paused in the close of 9 seconds of 26 on the same VM |
| Dirty cards wait for the pause | With 3,000 subscribers on a node, the collector took 0.01 cores and not 0.29. A pause scans 23,000 cards and not 16,000. Raising `G1RSetUpdatingPauseTimePercent` did nothing |
| No safepoint each second | Those over 1 ms came every 10 s on the quiet VM. On full cores there were as many as collections, with a median of 4 ms and a worst of 45 |

| Not kept | Why |
|---|---|
| `SCHED_BATCH`, `SCHED_IDLE` or yielding for the computing threads; slices of 0.2 ms for the others | A trace shows a loop losing its core for 3.5 ms to the very thread that it has woken. But none gained in both of two runs on the robbed VM, the first and the last gained nothing on the quiet one, and Java 17 cannot set them itself |
| Eight collector threads; no survivor space | Pauses of 6.8 and 7.3 ms at the median against 7.9 and 8.9, in one run each. The first stops the other nodes on the same cores too |
| A young generation of 1,200 MB | A third as many pauses, of 10 ms. The worst 5 s stayed at 101 |
| A second tick at longer periods | On 40 simulated nodes the median ack stayed at 40 ms. And such a period means that CPU is short |
| Making the round the unit of ingest | The kernel's sends of acks are a tenth of all CPU, and stay. All of routing, admitting and packing on the loop is 4%, and nothing else there is over 1% by itself |

## The outcome

These alternated on the quiet VM, with `bench storm --nodes 3 --cpus 18-25 --driver-cpus 26-31 --rate 2e6 --warmup 20 --seconds 20`. All passed, with every answer right. The later build did no gathering, and had other changes to routing.

| p99 | The storm's worst 5 s | The calm's | Alerts | Cores without the compilers |
|---|---|---|---|---|
| Before | 97; 104; 112 | 160; 152; 146 | 50; 46; 50 | 3.04; 2.99; 3.08 |
| After | 83; 80; 108 | 123; 120; 119 | 44; 43; 55 | 2.79; 2.80; 3.15 |

**So the aims of 70 ms, alerts of 30 and 2.5 cores are missed.** The burst is sooner but no smaller, and the slowest acceptance is still over 30.

| Switched by the second, 8 to 11 seconds each | Decoded: median row; p99 | Longest acceptance | Sum | Cores |
|---|---|---|---|---|
| 2M/s, as it was | 46; 57 | 34 | 92 | 3.18 |
| With the second tick, and partials at the tick before | 37; 48 | 31 | 81 | 3.29 |
| And no gathering | 30; 47 | 36 | 81 | 3.25 |
| 10M/s, as it was | 56; 69 | 37 | 105 | 4.47 |
| With the second tick, and partials at the tick before | 46; 57 | 34 | 92 | 4.50 |
| And no gathering | 42; 58 | 38 | 97 | 4.67 |
| 9,000 subscribers, gathering | 70; 115 | 47 | 164 | 4.98 |
| No gathering | 66; 127 | 53 | 179 | 4.99 |

Once partials go early, writing each shard's windows at once helps only the median, and its writes hold up the next round. So gathering stays.

The run with 9,000 subscribers passed, with a worst 5 s of 195 ms in the storm and 287 in the calm. The collector took 0.05 cores, where it had taken 0.67 in a run that failed with 443 in the calm.
That is one run, and it has little to spare: in the load's first 4 s the nodes paused for up to 79 ms.
