# G32: a Kafka key can be out of order behind messages from other clocks

**Found by** the model that fixed [G6](g6-kafka-rows-stale-or-skipped.md), by reading. A model testing the connectors then showed two easier ways to it on a real broker.

**How it showed.** A key moved to a new partition in a backlog. A table kept its older row if the key's own clock was 10 minutes slow. A stream whose watermark follows the data had its rows reversed after one other reading that was 10 s ahead.

**Cause.** Partitions are merged by time, and `MovedKeys` knew only of messages that were fetched together. It did nothing where they are merged by stamp.

**Fix.** For a table, a second consumer looks through the backlog first, and `KeysAhead` keeps each key's last message in each partition. A change waits for any earlier one of those. This needs nothing stored, so a restart changes nothing. `MovedKeys` now works on stamps too.

**A mistake.** At first it picked such keys by stamp, but still compared Kafka's timestamps. A model that tested the fix reversed a key's rows that way. Both now go by the time that the merge uses.

**Rejected.** To reject a change that comes after a later one of its key needs no second reading, but forgets the later one at a restart.

**Streams** were at first left out, since their backlogs may have any number of keys. They now look ahead too, but only while a move may be unread: from a first start or a new partition, until all is read that the topic had 5 minutes later. `KeyMoves` stores when that is over, so an outage at any other time costs nothing.

A stream needs all of a key's rows in order, and not only its last. So a `KeyTrack` has the first and the last in each partition. If those of two partitions overlap, the key has come back after a second addition, and its messages are read once more and each is kept.
To keep each message of every moved key would take memory for most of the backlog.

**Tests.** `MovedKeysTest`, with 300 seeds of keys that move four times, and `KafkaChangedTopicsTest` on a real broker.

**Cost.** Such a backlog is read twice, and nothing is written during the first reading. A model that tested the fix ran a connector of 256 MB out of memory with 1.5 million keys. It then stopped and asked for more heap, which was [G57](g57-streams-backlog-has-too-many-keys.md). A fetch whose stamps are out of order has its keys hashed.
