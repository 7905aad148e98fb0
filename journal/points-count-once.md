# Line protocol: a fingerprint for each point

Release 0.4.0 goes by [series and stamp](one-row-a-series-and-stamp.md), and keeps these fingerprints to tell a retry from a correction.

## The problem

Release 0.1.0 knew a resend by the hash of its whole body, and only if every point had a stamp. Three ordinary things beat that.

| What happened | Stored |
|---|---|
| InfluxDB's Java client retried 10 points, one unstamped, after a node was paused | 20 |
| A collector refilled its batch of 10 before it retried | 21 for 11 |
| A body was sent again after `ALTER STREAM` had made its rejected point readable | 204, and the point stayed lost |

The unit of identity was wrong. These clients rely on the point.

## Where to judge

Only the last was built. The others were ruled out on paper.

| Design | Where it fails |
|---|---|
| A cache on each node | The retry goes to another node |
| Ask an owner of each series before appending | Two copies in flight both find nothing, unless the owner reserves. Then a reservation must outlive its owner, and be undone if the append fails: a second commit protocol |
| Drop repeats in the shards | The log, its offsets and the tables would still have them |
| A newest stamp for each series | A backfill, or two bodies that pass each other, would be lost |
| A Bloom filter alone | A false positive is a lost record |
| **The sequencer sees a fingerprint for each row** | 16 bytes a point go through Raft, and each voter looks them up on its loop |

A tick could already name ranges of rows to skip, so nothing after the sequencer changed. Copies in flight, failovers and restarts need no code of their own.

## The fingerprint

It is 128 bits of XXH3, from the point's text. A row would not do: it has lost ignored tags and nanoseconds, and it changes with the schema. With 64 bits, a million points
a second against 2,000,000 kept would lose one about every 100 days, unseen. XXH3 is not cryptographic, so a writer who means harm could craft long chains. Such a writer can
also flood the table.

An unstamped point beside stamped ones gets a fingerprint that is unique to its delivery. A marker for "none" would be smaller, but the request then has a number, and so may be
passed on twice inside the cluster.

## The horizon

2,000,000 points is 200 s at 10,000 a second, which covers the Java client's default of 180 s of retries. At a million a second it is 2 s. Refusing points
to keep a fixed time would cap line protocol at 11,000 a second. Yet 0.1.0 knew 250,000 bodies of any size, and a busy collector's plain retry must not get worse. So the sum of a request's
fingerprints goes into the old table, which replaying 0.1.0's logs needs anyway. Nothing hashes a body any more.

Points also leave after 360,000 ticks. Otherwise one import would add 32 MB to every snapshot for good. Ticks are counted, and not time, so that a
shutdown or a clock's jump forgets nothing.

## What it costs

Three nodes and the sender shared 4 cores of a busy machine. Each figure is one run of `ConnectorBenchmark`, with bodies of 100,000 points. NDJSON in the same runs took 0.38 to 0.47 µs a row.

| Build | Rows a second | µs of CPU a row |
|---|---|---|
| 0.1.0 | 6,400,000 and 7,200,000 | 0.52 and 0.45 |
| Chains alone | 3,300,000 | 0.97 |
| A filter in each bucket, and stricter reading of numbers | 2,700,000 | 1.32 |
| And 19-digit stamps read without a regular expression | 3,800,000 | 0.88 |

We guessed that hashing would be the cost. In the first profile it had 150 samples, and the voters' cache misses 940. The filter halved the latter. The run after it was still slower,
since a second regular expression had meanwhile joined the path that every stamp in nanoseconds took.

Acks of single NDJSON rows to another stream, in ms, before that last step:

| Points a second | 0.1.0: p50, p99 | Now: p50, p99 |
|---|---|---|
| 100,000 | 7, 13 | 7, 13 |
| 1,000,000 | 7, 14 | 7, 17 |
| As many as it takes | 13, 31 | 22, 45 |

A body of 16 MiB with 1,110,000 points held such an ack for 0.16 to 0.26 s. A body is judged in one step of the loop.

## A full producer table

Each `millrace sql` takes a new producer id, so 200,000 ids from anyone kept `DROP` out for 25 hours.

| Design | Where it fails |
|---|---|
| Forget the oldest producer early | Its retry counts twice |
| Apply a `DROP` without remembering its number | A held-up copy drops a query that was created since |
| Room that only statements may take | Statements can fill that too |
| **That room, and past it the client sends once, with no number** | A lost reply is then reported as an unknown outcome |

The extra room begins with this release's rules, since a replay must refuse what 0.1.0 refused.

## Series and stamps cost the voters more

Once each series and stamp counted once, a point took 4.5 to 5.4 µs of CPU on three busy nodes, where NDJSON took 0.4 to 0.6. Two thirds of what was the protocol's own were the voters' cache misses, one after another: a bucket, its chain, and the
stretches of the point that is forgotten to make room. They are now fetched for 128 points at a time, which gave 3.1 to 3.4 µs beside NDJSON's 0.3 to 0.4, in one run each. The rest is spread over parsing, Raft's files and snapshots,
and the search among a series' stretches, which these bodies make long by all covering the same 100 seconds.
