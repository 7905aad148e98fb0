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

**The first compactor wrote a whole segment at once,** as the active one. An independent tester gave the nodes disks of 125 MB/s: 90 of a bystander's 300 requests took over 300 ms, and its windows were marked. A crash in the middle also left
half a copy that nothing deleted, on a disk that then had no room to try again. The copy is now a draft that grows by a piece at a time, with rests three times as long between, and a start deletes it
(`DiskRoomTest.noSyncWaits...`, `LabelledLogTest.aRewriteThatIsCutShort...`).

**Cost.** A copy carries its stream's id, and its label some 4 bytes more. While a node compacts, a sync may wait for one piece of 1 MiB. A crash just between keeping the new segment and
deleting the old leaves its live records twice. Records that an earlier format stored name no stream, and go by the first rule alone.
