# G6: a table from Kafka kept old rows, and messages were skipped or invented

**Found by** a model testing the connectors. The last three rows were found by models that reviewed them earlier.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a partition was added, 49 changes were undone and 47 deleted rows came back (`kafka-table-keeps-older-row.py`) | One timestamp from a fast clock held back its whole partition | A fetch's longest rising sequence of past timestamps is taken as right, and no other message waits past the next of those. `MovedKeys` then keeps each key's own messages in order | `MovedKeysTest` |
| A table kept 50 deleted rows (`kafka-table-keeps-deleted-rows.py`) | It watched for missed tombstones only if the topic was compacted at the start | Every table notes how far it has read, and looks at the settings every 2 s. A missing note counts as too old | `KafkaInStopTest.aTombstoneThatWasCompactedAwayUnreadStopsTheConnector` |
| 100 messages were skipped after Kafka was restored (`kafka-restored-skips-messages.py`) | The restored broker gave the same offsets and epoch again | `LastMessages` stores a checksum for each partition, and compares it at a start or takeover | `KafkaInStopTest.anotherMessageInPlaceOfTheLastOneStopsTheConnector` |
| A key's rows were out of order if its old partition had no leader | A stream never waited for such a partition | It waits while keys are moving | `KafkaOutageTest.aKeyThatLeavesAPartitionWithNoLeaderKeepsItsOrder` |
| A `oneof` choice that was not taken had its default value | The default was kept | It is NULL | `DecodersTest.aChoiceThatWasNotTakenIsNullEvenWithADefault` |
| Bytes that are not UTF-8 became U+FFFD in proto2, and in an Avro map's key | Neither was checked | The message is rejected | `DecodersTest.textThatIsNotUtf8IsRejectedWhereverItStands` |

**Rejected.** To merge by the least timestamp that follows would let one slow clock do the same harm the other way round. To drop a table's change that has an earlier timestamp would lose sound changes unseen.
The checksum is not in the partition's own position, which release 0.4.0 must still read.

**What was left** is in [G32](g32-key-moves-behind-a-fast-clock.md) and [the missed restores](kafka-in-misses-a-restore.md).

**Cost.** One more small request for each partition that moves in a round, and one fetch at each start. A fetch whose timestamps are out of order has its keys hashed.
