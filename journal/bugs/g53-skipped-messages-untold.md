# G53: subscribers were not told of what `kafka in --skip-lost` skipped

**Found by** a model testing the connectors.

**How it showed.** Kafka had deleted 90 unread messages. With `--skip-lost`, only the connector's log said so.

**Cause.** Only `mqtt in` used the [report of a loss](g4-brokers-drop-is-untold.md).

**Fix.** Both use it, before their position moves past the loss. Kafka cannot say when a deleted message was written, so the notice covers all earlier time.

**Test.** `KafkaInStopTest.gapsArePassedAndALossStopsTheConnector`.
