# G32: a Kafka key can be out of order behind messages from other clocks

**Found by** the model that fixed [G6](g6-kafka-rows-stale-or-skipped.md), by reading. A model testing the connectors then showed two easier ways to it on a real broker.

**How it showed.** A key moved to a new partition in a backlog. A table kept its older row if the key's own clock was 10 minutes slow. A stream whose watermark follows the data had its rows reversed after one other reading that was 10 s ahead.

**Cause.** Partitions are merged by time, and `MovedKeys` knew only of messages that were fetched together. It did nothing where they are merged by stamp.

**Fix.** For a table, a second consumer looks through the backlog first, and `KeysAhead` keeps each key's last message in each partition. A change waits for any earlier one of those. This needs nothing stored, so a restart changes nothing. `MovedKeys` now works on stamps too.

**A mistake.** At first it picked such keys by stamp, but still compared Kafka's timestamps. A model that tested the fix reversed a key's rows that way. Both now go by the time that the merge uses.

**Rejected.** To reject a change that comes after a later one of its key needs no second reading, but forgets the later one at a restart.

**Still open, for streams.** Their backlogs may have any number of keys, and their rows cannot wait for a second reading. A stream gets every row, and windows on measured time do not go by their order. What goes by `accepted_at` can see them reversed. `message.timestamp.type=LogAppendTime` takes producers' clocks out of a merge by Kafka's times.

**Tests.** `MovedKeysTest`, with 300 seeds of keys that move twice. `theyDoSoInAStreamBehindAWholeFetchFromAFastClock` is marked.

**Cost.** A table's backlog is read twice, and nothing is written during the first reading. A model that tested the fix ran a connector of 256 MB out of memory with 1.5 million keys. It now stops and asks for more heap. We kept the fix, since a wrong table is worse than a loud stop. A fetch whose stamps are out of order has its keys hashed.
