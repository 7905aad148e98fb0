# B15: compaction that came and went lost rows, untold

**Found by** a model that read the manual's caveats (`kafka-compaction-that-came-and-went.py`).

**How it showed.** Compaction was turned on and off while `kafka in` was away. It ran on with 12 of 101 rows.

**Cause.** A consumer sees the same hole for a deleted message, a marker and an aborted message. The connector guessed which it was from the topic's policy and lag, and from the values of those that it had seen. [G52](g52-topic-is-compacted-no-longer.md) and [G61](g61-raised-setting-hides-compaction.md) each added a stored value to that guess. No value could cover a setting that was never seen.

**Fix.** The log itself has the answer. `HoleScan` fetches a hole's batches, and reads their headers. An offset is explained if it lies in a marker's batch, or in a batch whose count equals its span, since the consumer then left it out as aborted. Any other was deleted. The scan comes after the consumer's fetch, and compaction only removes, so a race errs towards a stop.

`CompactionWatch`, `CompactedOffsets` and their positions are gone. A stream no longer needs the right to see settings. Transactions in a compacted topic no longer stop it, or cause a notice every second. `RestoreWatch` and tables use the same scan, so a restore that leaves a marker in a compacted topic now shows too.

| Option | Why not |
|---|---|
| A second consumer with `read_uncommitted` | It shows aborted messages, and still hides markers |
| Speak the protocol ourselves | TLS and SASL would have to be written again |
| Kafka's `NetworkClient`, which is no public API | Chosen. The client's version is fixed in the build, and the tests would show a change |

**What remains.** Compaction also removes aborted messages and old markers, and leaves nothing to say which they were. That stops a stream, though no row may be lost. A table is still judged by `delete.retention.ms`, because a deleted offset does not say whether it was a tombstone.

**Cost.** Nothing for a topic with no holes. With transactions, each poll is followed by one more fetch from each leader, of at most the same bytes, which are not unpacked. That was not timed.

**Tests.** `KafkaChangedTopicsTest.alsoIfThePolicyCameAndWentWhileItWasAway` and `KafkaInStopTest.theHolesOfTransactionsInACompactedTopicAreNoLoss`.
