# L21: a dropped stream kept its room until its retention ended

**How it showed.** An independent tester of the operator's tools filled the disks with a stream of 365 days' retention, and dropped it. Nothing was freed, and every other stream got 429 `disk_full` for records
that nobody could read. One of the core saw `status` call a forgotten stream's records gone, as a repair still looked for them.

**Cause.** Segments were deleted, and repairs ended, only by retention.

**Fix.** A dropped stream's retention counts as 0 for repairs. A segment that is before the log's cut goes if it is older than every live stream of its shelf.

**Test.** `DiskRoomTest.aDroppedStreamsRecordsGo...` fails without it. It also empties a node afterwards, which must become ready with no problem.

**Shared segments.** Streams with about the same retention share segments, so that one sync serves them all, and the first fix freed nothing while an older one of them lived. A record's label now names its stream.
`Compactor` copies the live records of a segment to a new one, and deletes the old, if that frees an eighth. It takes the room as a checkpoint does, so it works on a disk that refuses records.
A search that meets a move begins again, or it could say that a copy is gone. `DiskRoomTest.soDoThoseThatShareFiles...` and the test after it fail without it, and `LabelledLogTest` has the move.

| Way not taken | Why |
|---|---|
| A shelf for each stream | A sync for each stream |
| Append the live records to the active segment | They would expire with it, up to a whole retention late |
| Rename a new file over the old | A reader's cached position could then name another batch |

**Cost.** A copy carries its stream's id, and its label some 4 bytes more. A node's syncs wait while it writes a segment again, which is up to 56 MiB once a second until all are done. A crash in the middle
can leave one segment's live records twice. Records that an earlier format stored name no stream, and go by the first rule alone.
