# G57: `kafka in` stops on a stream's backlog that has many keys

**Found by** a model that tried to break the fix of G32. It is open, and that fix caused it.

**How it shows.** A topic of three partitions had 900,000 events, each with a key of its own. On a heap of 256 MB, the first start wrote no row and exited with "The backlog has too many keys". Release 0.4.0 read them all.

**Cause.** Kafka does not say when a partition was added. So at a first start any key may have moved, and the connector indexes all keys of the backlog, in at most a third of its heap.

**Why the fix stays.** G32 reversed a key's rows in silence. This stops with a clear error, loses nothing, and more heap cures it. No mend has been tried. One could index the keys in several passes, and keep only those that are in two partitions.

**Test.** `MovedKeysTest.aStreamsBacklogIsRead...` is expected to fail.
