# E31: `kafka in` passed messages that compaction had deleted

**How it showed.** An independent tester of the clients fed a stream from a compacted topic, and stopped the connector while a segment was cleaned. 7 of 30 readings arrived, and nothing was said.

**Cause.** Compaction was watched only for tables, which lose nothing but tombstones by it.

**Fix.** `CompactionWatch` serves streams too, with `min.compaction.lag.ms` as the time for which a message is safe. A hole in what lay unread for longer stops the connector. If Kafka will not show the topic's settings, any hole does.

**Dropped.** Refusing compacted topics would stop connectors that have never been behind. No consumer can tell a transaction's marker from a deleted message, so a hole alone proves nothing.

**Test.** `KafkaTest.aHoleThatCompactionMayHaveMadeStopsAStream`.

**Cost.** A topic that is written in transactions now needs the right to describe its settings, and if it is compacted, a `min.compaction.lag.ms`. Such a compacted topic may stop once after the upgrade, since no time was noted for it.
A first start takes a topic with that setting as it finds it, as it does one whose oldest messages have expired.
