# Connectors: positions and fingerprints, and not producer numbers

## The problem

A producer number makes a resend safe only if it has the same bytes, and comes within 25 hours. Neither connector can promise that.
The designs that lost were ruled out on paper, from the limits below. Only the chosen ones were built.

## Kafka in

| Design | Where it fails |
|---|---|
| Number each batch by its first offset | A restart cuts the batches elsewhere, since a fetch ends wherever the log then did |
| Write each batch's range to Kafka first, and then send it under a number | A connector that is down for a long weekend cannot tell whether its last batch went in. Compaction, or an added column, changes the bytes of the resend. Both must stop it. Each batch also costs a Kafka transaction |
| Keep offsets in a column, and read the log's tail | Two copies can both append. The tail passes its retention |
| **The stream keeps a position, which a request moves if it is as expected** | It needs a change to the sequencer |

The change is one class, `Conditions`. With it the connector has no state, no lock and no leader, and the only undecidable cases are those in which
Kafka itself has lost messages. Asking for a position is an empty request through a tick, so it needs no new kind of message.

Rejected rows go to a second stream, so a slice is two writes. The case that took thought is a death between them, followed by `ADD COLUMN` on a
stream that ignores unknown fields. A message that was good may now be bad, while the rejected rows' position is already past it, and it would be in
neither stream. So that position also records how many columns judged the slice, and the replay uses as many. If two copies race across an `ADD COLUMN`, a message
can still be both rejected and accepted. It is never lost, or accepted twice.

## Kafka out

Cursors go in the results' own transaction. A consumer group's offsets would be less code, but Kafka drops them 7 days after the last commit, and then
a long stop looks like a first start. A compacted topic keeps them. It is one topic for each output, since a reader of committed messages waits behind any open
transaction, and a shared topic would let one dead connector hold up the start of all others.

A fenced writer does not exit. We could not rule out that a timed-out transaction gives the same error as a newer writer, so after any failure it watches the cursors' topic,
and takes over only when that has been still for 5 s.

## What we assume of Kafka

| Assumption | Read in | Tested on 4.4.0 |
|---|---|---|
| Transactions and compaction leave gaps in offsets | A review of `KafkaConsumer`'s Javadoc | Yes. The position passes a last marker too, or deleting that would look like a loss |
| `initTransactions` ends the last writer's transaction before it returns | `KafkaProducer`'s Javadoc | By kills, and by a rival |
| Compaction keeps offsets and order | The design page, as quoted by others | Yes |
| A fetch returns a batch that is over its limit | The consumer's settings, as quoted on Kafka's mailing list | No |
| A stored leader epoch shows a log that was cut back | Not confirmed | Only with a position past the end. An unclean election needs several brokers |

One guess was wrong. A test waited for one poll to give both messages that compaction had left, and hung: they lay in two segments, and came one at a time.

## A broker that left a transaction hanging

The kill test first ran broker and controller in one process, and started it again at once. It passed once, and in its next run no result came out again. The broker's log
showed why. It had become the transaction coordinator under its old registration, and then found no leader for the partitions of a commit that was under way. It logged that they "are likely
deleted already and hence can be skipped", and counted the commit as complete. Both topics kept an open transaction that nothing would end, which blocks every reader of committed messages.

The connector wrote nothing wrong, but retried for ever with a vague message. It now stops and names the offset. The race cannot be staged, so [a test stands in for it](kafka-order-and-losses.md#the-hanging-transaction-reviewed). The test's controller is now a process of its
own, and the killed broker starts again once the controller has missed it.

## Line protocol

| Design | Where it fails |
|---|---|
| The body's hash as a producer id | 200,000 ids in 25 hours are 2.3 bodies a second, and past that real producers are refused |
| A few ids, with the body's time as the number | A backfill is too old to check, and one fast clock makes everyone's bodies so |
| A cache on each node | A load balancer sends the retry elsewhere |
| **The sequencer keeps the newest 250,000 fingerprints** | Memory on the voters: 2^19 slots of 24 bytes, or 12.6 MB, when full |

That was release 0.1.0, and [points-count-once.md](points-count-once.md) tells why each point now has one. A fingerprint was 128 bits of SHA-256. With 64, a thousand bodies a second would lose one to a collision about once in 2,300 years, and nothing would show it.

InfluxDB's Java client could not read our error document, and threw with a null message. It shows `X-Influxdb-Error`, so refusals now carry that. A string field may hold a line break,
so a quote that is never closed could swallow its neighbours. The scanner gives up only the first line and reads the rest again, and bounds how much it reads again.

## Kafka's jars

The client and its compressors are 20 MB. A class loader that looks for a resource indexes every jar on its path, so they are in `lib/connectors`, which the launcher adds for that command alone.
