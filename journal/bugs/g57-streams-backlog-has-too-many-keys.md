# G57: `kafka in` stopped on a backlog that has many keys

**Found by** a model that tried to break the fix of [G32](g32-key-moves-behind-a-fast-clock.md). That fix caused it.

**How it showed.** A topic of three partitions had 900,000 events, each with a key of its own. On a heap of 256 MB, the first start wrote no row and exited with "The backlog has too many keys". Release 0.4.0 read them all.
With `--skip-lost` it told subscribers of a loss, though there was none.

**Cause.** Kafka does not say when a partition was added. So at a first start any key may have moved, and the connector indexed all keys of the backlog, in at most a third of its heap.

**Fix.** When its index is full, `KeysAhead` keeps only the keys of each partition's next messages, and follows those through the rest of the backlog. The list of a key that goes back and forth is cut in the same way.
A message that needs something which was left out does not pass. The index is then built again from there. So the order is as exact as before, for tables too, and the stop and its notice are gone.

**Rejected.** To keep only the keys that are in two partitions still fails when most keys have moved, as they do when a partition is added. It also forgets a key that moves while the backlog is read. An index on disk would make a connector need one.

**Cost.** A backlog with n times as many keys as fit is looked through n times, each from further on. The connector logs once that more heap would be faster. Beside live traffic it could [fail to catch up](g63-backlog-beside-live-traffic.md), and its index could [outgrow the heap](g64-detail-outgrows-the-heap.md).

**Tests.** `MovedKeysTest.aStreamsBacklogIsRead...`, and `soDoTheyIfTheBacklogDoesNotFitInMemory` with 2,000 seeds. `KafkaChangedTopicsTest.soDoesABacklogWhoseKeysDoNotFitTheHeap` has a real broker. They replace two tests that asked for the stop.
