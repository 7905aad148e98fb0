# Rounds: one sync and one prompt tick

## The problem

Three nodes took 1.4 to 1.7 cores for 100 queries and 10,000 records a second. At 2M records a second the median ack took 22 ms, of which 5 were the wait for a batch.

Batches left 6 ms before a tick. They were durable after about 2, and one that took 7 waited for the next tick. Each holder began to sync its own batch just before
the two others came, and so synced two or three times.

## The floor

A period of three nodes needs 6 syncs, one of batches and one of Raft on each. It needs 20 messages: 6 copies, 6 receipts, 2 submissions, 2 appends, 2 answers and 2 ticks. Partials
add 6 where a lane closes on every tick.

| On a shared 32-core VM | Cost |
|---|---|
| A small synced append | 160 µs of CPU, and 3 sleeps |
| Waking a thread on an idle core | About 45 µs for both sides, and up to three times that when the host is busy |
| Sorting two holders with a comparator chain and a stream, once a period | 30 µs |

The last row is the lesson. Code that runs 100 times a second finds nothing in any cache, so it costs what it touches. At 10 ms we estimate the syncs and messages alone at 0.25 core,
before any Java, any request or the compilers. In the nearly empty cluster, 44% of the samples are still in the kernel.

## What was built

Gains by themselves are from profiles of one run before and one after at 2M records a second, in cores for the whole cluster. The host moved all costs by up to 30%
between runs, and other parts of the node changed too, so they are rough.

| Change | Gain |
|---|---|
| A holder waits for the senders of the last round (`Muster`) | 102 syncs for 100 rounds in the simulator. Writing and syncing batches fell from 0.20 to 0.13 |
| The leader does too, and then ticks at once (`Cadence`). Submissions have no quiet half-period | The median ack fell from 22 to 15 ms |
| Copies under 64 KiB skip the bulk thread | That thread fell from 0.08 to 0.04, and the loop took over part of it. A small copy can now pass a large one |
| Urgent frames are written at once | A tick no longer waits for the leader's own listeners. Not measured apart |
| Shards hear only of the ticks that concern them (`TickNews`) | About 0.01. The walk had been only 2% of a node |
| Codecs read fields, and write numbers unboxed | From 0.15 to 0.12 |
| A pool uses the thread that was last busy (`StackedPool`), the loop looks for requests every 3 ms, the roster is kept, and streams became loops | Together, `ticks` fell from 0.60 to 0.54, which is within the noise |
| A snapshot's queries are listed off the loop, and voters have different limits in bytes | At 20M a second each of the three loops had stood still for 14 to 18 ms. Not measured afterwards |
| A full segment is sealed after its receipts | Several syncs twice a second at 20M are no longer before an ack. Not measured apart |

The nearly empty cluster ran beside the earlier build at the same moment, each on five cores, once:

| | Cores | Without the compilers | Sleeps a second | Ack p50 / p99, ms |
|---|---|---|---|---|
| Before | 1.54 | 1.26 | 12,956 | 13 / 25 |
| After | 1.46 | 1.10 | 9,647 | 9 / 18 |

Alone on 8 cores the earlier build took 1.67, and three runs of later ones took 1.45, 1.72 and 2.03. **So the aim of 0.4 core is missed by far.**

At 2M a second `ticks` fell from 0.63 to 0.54 core, against an aim of 0.5. With `batches`, `peers` and `wake_ups` it fell from 1.56 to 1.20. Alerts' p50 and p99 fell from 44 and 136 ms to 21 and 90, against
an aim of 40 for the p99. Part of that is because results no longer wait for a second Raft round. The p99 is mostly the slowest acceptances, at 62 ms, which no period explains.

## When the tick comes

| Option | Verdict |
|---|---|
| Rounds leave 6 ms early, and the tick is brought forward | Windows end on multiples, so each edge needs another tick. Not built |
| The tick waits for the round, but is dated at the multiple | A record could be stamped 5 ms before it was sent. Not built |
| **Rounds leave 2 ms early, and the tick has the present time** | One tick takes the round and closes the windows. [At first it was a millisecond ahead](bugs/tick-ahead-of-the-clock.md) |

A batch counts for the nearest multiple. If any waiting batch counted, a sender that once missed a tick would satisfy every later one with its previous batch, and stay a period behind.

## A longer period

With a period of 50 ms (`experiments/long-pace.patch`) the nearly empty cluster took 0.90 core, against 1.45 in the next run. Its median ack took 33 ms against 10. That still misses 0.4, and a producer
that waits for each ack would get a fifth as many. Choosing it only where no query closes on every tick would help just that one mix. So the period stays, and 5 ms stays out of reach.

## Not built

- **Small batches inside the Raft entry.** It would save half of the syncs and 12 of the 20 messages, but only at low rates, and the log's repair and loss rules would have a second place to look. It is the
  largest saving left for a light load, at an estimated 30%.
- **Generated codecs.** Code for each type would be as cold as all the rest, and would add to what a start must compile.
- **Preallocated or direct files.** A small C program needed 3 sleeps for each sync either way, and 135 µs against 160.
- **Folding a few rows on the loop.** The hop costs more than the work, but nothing says beforehand that a fold is small.
