# `kafka in` missed some restores of Kafka, and skipped messages

**Found by** a model testing the connectors, as holes in [G6's fix](g6-kafka-rows-stale-or-skipped.md).

**How it showed.** With producers that use transactions, 16 messages were skipped in silence, since a marker now lay where the last message had been. And 100 were skipped when a restore took under 15 s, so that the running connector saw no failure.

**Cause.** The last messages were compared only at a start, and any hole was taken for compaction. A partition with no leader or with an open transaction was never compared.

**Fix.** No connection outlasts a restore. So `RestoreWatch` takes nothing from a partition until it has been compared since the consumer last made a connection. A hole counts as a restore unless the topic is compacted.

**Rejected.** To read each partition again from its last message needs no second consumer. But that message is stored before its round, so it may lie ahead of the position.

**What is left.** A message that Kafka has since compacted or deleted cannot be compared, and looks the same with or without a restore.

**Tests.** `KafkaInStopTest.anythingElseInPlaceOfTheLastMessageStopsTheConnector` and `KafkaOutageTest.aRunningConnectorStopsIfItsBrokerIsRestoredFromACopy`.

**Cost.** A second consumer, and one more fetch for each partition after a new connection.
