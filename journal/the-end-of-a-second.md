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
