# G61: a raised setting hid what compaction had removed

**Found by** a model testing the connectors.

**How it showed.** `kafka in` stopped at a hole, and advised raising `min.compaction.lag.ms`. After that it ran on and told nobody, with 5 of 94 rows. A table whose `delete.retention.ms` was raised kept a deleted row.

**Cause.** As in [G52](g52-topic-is-compacted-no-longer.md), an old hole was judged by the present setting.

**Fix.** `LeastSetting` stores the value. A lower one counts at once, and a higher one when all has been read that the topic had when it was first seen.
A value that no connector of this release has seen leaves no trace in Kafka but holes, which look like those of transactions.

**Cost.** One more position, and one more question to Kafka every 2 s. If the setting is raised during an outage, a transaction's hole can stop the connector though nothing was lost. A tester met that by raising the lag and then turning compaction on. The other order loses rows and leaves the same settings, so the stop stays.

**Tests.** `KafkaChangedTopicsTest.alsoIfItsLagHasBeenRaisedSince` and `andSoIsATableWhoseTombstonesAreNowKeptLonger`.
