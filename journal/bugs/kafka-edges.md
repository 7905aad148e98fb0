# Six assumptions about Kafka that were wrong

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A mirror in another cluster counted twice, or was skipped with `--from-now` | Positions go by the topic's id, so it was a first start | `Succession` refuses a new topic that may be a copy | `KafkaInStopTest.aMirror...`, `aFurtherTopic...` |
| A tombstone keyed `Struct{serial=A7}` deleted nothing | Any text is a valid VARCHAR key | Structs are read, and `StrayKeys` checks each message's key against its row | `KafkaInStopTest.aTombstoneWhoseKey...` |
| Topics got one copy while one of three brokers was down | Kafka lists only live brokers by default | Fenced ones count too | `KafkaOutageTest.topicsThatAreCreated...` |
| Both connectors exited while a broker's name did not resolve | Kafka's client calls that a wrong setting | `bootstrap.resolve.timeout.ms` makes it a failure that may pass | `KafkaInTest.aBrokerWhoseName...` |
| A stream's rows for one key were out of order after a partition was added | Only tables and data watermarks were merged | Every topic is | `KafkaInTest.soDoAKeysRows` |
| `kafka in` exited if its very first request timed out | It was made before the retries began | It is made again, unless no node could be reached | `KafkaInTest.aFirstRequest...` |

## Mirrors

Nothing in Kafka says that a topic is a copy, and MirrorMaker changes offsets, so the connector cannot go on by itself. Refusing every second topic would break streams that several topics of one cluster feed. So the rule asks only
whether the earlier topic is still in sight under an unrelated name. That also works for positions that 0.3.0 wrote, which have no name. `--skip-lost` does not pass the check: it is often left on, and would read the whole copy again.
The new options name an id, so one that is left in a script consents to nothing later.

That left a copy in the same cluster under any other name, which is how a topic is given more partitions, and all of it counted twice. `TopicSamples` now looks for a partition's first value in the other topic: at its start, and at the same
timestamp. Refusing whenever the earlier topic has no running connector was rejected, since a restart of several connectors would then depend on their order.

## A key that moves behind an open transaction

A stream's rows passed another partition's open transaction, and with it any committed rows behind that. Always waiting would add the length of each transaction to every alert. Keys move only when partitions are added,
so the rows wait for 5 minutes after that, which is a producer's default `metadata.max.age.ms`. `KafkaInTest.andWhileATransactionIsOpen` had the order 2, 0, 1 before.

## Tombstones

Knowing `Struct{...}` alone would leave `meter-A7`, base64 and a key that is the feeder's number. Stopping at any tombstone that finds no row would stop every first read of a compacted topic, where the row before it is gone.
Looking the row up would also let the feeder's number delete a meter. The message that came with a key is the only evidence of what the key means. A position has room for a few checksums, and a topic with more stray keys than that is keyed by something else.

## What merging every topic costs

A backlog of 6 million keyed messages in six partitions, with the broker, one node and the connector on three shared cores. Runs differ by about a tenth.

| Rows a second | 0.3.0 | Now |
|---|---|---|
| No watermark | 595,000 to 630,000 | 511,000 to 523,000 |
| On the clock | 626,000 | 547,000 |
| On the data, with a smaller heap and before the top-up below | 230,000 | 319,000 |
| A table, likewise. The connector's CPU time rose by half, for the check of keys | 271,000 | 263,000 |

At first a partition was fetched only when it had run dry, so each one cut a request short, and the first row was 360,000 to 480,000. It is now topped up at a quarter. Most of what is left is the collector, which copies
the messages that wait: 3 s in place of 2. Forgetting passed messages early changed nothing. Smaller fetches saved 2 s there, and lost as much in round trips. Fetching while a write is under way has not been tried.
