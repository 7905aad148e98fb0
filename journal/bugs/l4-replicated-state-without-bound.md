# L4: the replicated state had no bound, and travelled as one frame

It was on the first list of known bugs.

## How it showed

Past 256 MiB of snapshot, one returning node made each leader exit in turn. Long texts, or a harmless script run again and again, ran voters out of memory.
So did five requests at once on five nodes, and one request of 200,000 `PURGE`. A request of 227 kB passed the limit of a frame.

## Causes and fixes

| Cause | Fix |
|---|---|
| The snapshot was encoded into one array, copied, read whole to be scrubbed, and sent as one message | Codecs write to a sink and read from a source. The file is written, checked and read in pieces. A follower fetches it to its own disk first (`FileFetch`) |
| A view, a run of ticks, a page of ticks and a proposal could be of any size | A view is fetched in pieces, and the others are bounded in bytes |
| Raft's library kept 500 covered entries in memory. A script of 27 MB that changed nothing ended a 1 GiB node at its 22nd run | `CoveredEntries` keeps 32 MiB of them |
| Texts, column names and schemas were in no account | `Charges` counts them. An ordinary query costs what it did |
| Each node judged only its own requests | The leader records its room in the proposal, and the sequencer judges by that. Old logs have none, so they refuse nothing |
| Every reply was kept whole for 25 hours | Long ones are kept encoded and once, by their SHA-256. Past a recorded limit the oldest go, and their numbers stay used |
| Numbers and short replies were bounded only in count. An independent review ended a 256 MiB node with 682,400 requests | Past a tenth of the heap, the leader has the idlest producers' numbers dropped. They stay used. Refusing instead would have stopped ingest for a day |
| `PURGE` made a change for each statement and each life | Once for each name. This needs no edition, since the others changed nothing, so a poisoned log replays |
| `SELECT *` carries its column names | A request's encoded size is limited before it is submitted |

## Tried and left

- Dropping the names from a remembered reply, since a repeat has them too. A repeat may no longer compile, and then has none.
- Cutting large frames in the messenger. The budget for frames drops what finds no room, so pieces must be asked for.
- Cutting the covered entries out of the library's log afterwards. Its next snapshot moved the log's head back over the holes, and a node exited on a missing entry. It is now told beforehand how many to keep.
- The test of pieces found the pages of ticks, which no report had named.

## Tests

`LargeStateTest.aVoterGetsItsSnapshotAndAnotherNodeItsViewInPieces`, `CatalogMemoryTest`, `PiecesTest`, `CoveredEntriesTest`, and in `SequencerStateTest` `aNameIsPurgedOnceInARequest` and
`onlyTheRoomThatItsTickRecordsRefusesADefinitionAndNeverADrop`.

## Cost

A snapshot is encoded twice, since its checksum goes first. A follower needs disk for one more copy while it fetches. Fewer very long statements fit.
A repeat whose long reply has made way gets 409 instead of that reply.
