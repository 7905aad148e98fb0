# L21: a dropped stream kept its room until its retention ended

**How it showed.** An independent tester of the operator's tools filled the disks with a stream of 365 days' retention, and dropped it. Nothing was freed, and every other stream got 429 `disk_full` for records
that nobody could read. One of the core saw `status` call a forgotten stream's records gone, as a repair still looked for them.

**Cause.** Segments were deleted, and repairs ended, only by retention.

**Fix.** A dropped stream's retention counts as 0 for repairs. A segment that is before the log's cut goes if it is older than every live stream of its shelf.

**Test.** `DiskRoomTest.aDroppedStreamsRecordsGo...` fails without it. It also empties a node afterwards, which must become ready with no problem.

**Still open.** Streams with about the same retention share segments, so that one sync serves them all. While an older one of them lives, the dropped stream's records stay until their retention ends
(`DiskRoomTest.soDoThoseThatShareFiles...`). Freeing them means writing segments again, on a disk that may be full, and a record there does not name its stream. Nothing is lost or wrong meanwhile.

**Cost.** One pass over the streams in each round of chores.
