# E31: `kafka in` passed messages that compaction had deleted

**How it showed.** An independent tester of the clients fed a stream from a compacted topic, and stopped the connector while a segment was cleaned. 7 of 30 readings arrived, and nothing was said.

**Cause.** Compaction was watched only for tables, which lose nothing but tombstones by it.

**Fix.** At a hole, `CompactionWatch` asks Kafka for the first offset that is younger than `min.compaction.lag.ms`. Nothing from there on can have been compacted. An earlier hole stops the connector, and so does any if Kafka will not
show the topic's settings.

**A failed attempt.** The first fix kept a note of when all had been read, as for a table's tombstones. An independent tester showed that it stopped sound connectors that had no such note: after the upgrade, and after the setting was raised.

**Dropped.** Refusing compacted topics would stop connectors that have never been behind. No consumer can tell a transaction's marker from a deleted message, so a hole alone proves nothing.

**Test.** `KafkaInStopTest.aHoleThatCompactionMayHaveMadeStopsAStream`.

**Cost.** A topic that is written in transactions now needs the right to describe its settings. If it is compacted it also needs a `min.compaction.lag.ms`, and each fetch with a hole costs three requests to the broker.
