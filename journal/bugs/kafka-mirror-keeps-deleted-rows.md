# A table that went on to a mirror kept deleted rows

**Found by** a model testing the connectors.

**How it showed.** A tombstone was compacted away in both topics while the connector was stopped. Back on the first topic it stopped, as it should. On the mirror it ran on in silence.

**Cause.** The mirror was a new topic, so the table was taken to have no row that an earlier tombstone could delete. The keys that were known to be stray, and a count of time from 0, were forgotten too.

**Fix.** `--continues` copies all three positions. That costs a few requests, once.

**Test.** `KafkaInStopTest.aTombstoneThatWasCompactedAwayUnreadStopsTheConnector`, with `masts`.

**A fourth thing.** A model that tested this fix found that the stream still waited for the earlier topic's stated progress. Results stood still for a minute, and were then marked. The copy now states its own first, and the earlier topic's is ended. `windowsDoNotWaitForATopic...` shows it.
