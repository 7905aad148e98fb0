# L6: writers outside the disk account

It was on the first list of known bugs.

**How it showed.** On disks that records had filled to their 429, an `UPDATE` of one row, 25 MB of `UPSERT`, or Raft's next snapshot ended every node, and again
at each start. With one fork at work, such disks never freed at all.

| Cause | Fix | Test in `DiskWritersTest` |
|---|---|---|
| A table's save wrote a second copy unasked, and every start forced one | `DiskAccount.setAside` keeps room for the next save of each large file, and `trySave` books it. An unchanged table with no room writes only its mark | `recordsLeaveRoom...`, `anUnchangedTable...` |
| A dropped table had to be saved before the cut could pass it | The cut passes it once every shard is saved past its end | `aChangedTable...` |
| Statements were in no account, and each byte is written five times on a voter | The leader's `StatementGate` weighs them against the nodes' reports, and proposes a refusal in their place | `statementsThatAdd...` |
| Raft's snapshot was written unasked, and its drafts were never deleted | It waits for room, or takes its twin's. A start deletes drafts, and takes a log of any length | `raftsSnapshot...` |
| Each start took an eighth of what was then free | The file `room` keeps the most that the node has had. A folder of 0.2.0 counts what it has stored | `theReserve...` |
| Under 1.5 reserves no fork took a step, so the cut stood and nothing expired | Only a fork with a query that is about to be stopped waits early. Small saves go on below the others | `recordsExpire...` |

**Wrong first thoughts.** Refusing statements on the receiving node is not enough, since every node writes every tick. Answering at the leader without the log is
wrong too: an earlier copy of the request may be in it. Sizing the reserve by the disk's capacity would refuse all records on a large disk that was nearly full to begin with.

**An independent review found** that small drops were always let in, so 3,000 that changed nothing ended every node. Only a request that frees something is now sure of its place (`Relief`).
The rest get a trickle. A refusal is in the log too, so a node that has had one refuses the like by itself for a second. `aFloodOfDrops...` tests it.

**Why the refusal stays.** If another program takes the room that was set aside, a changed table or a checkpoint waits, and no record expires until it is dropped or room is made.
Records get a retryable 429, and `status` says why. That is what is promised of full disks: nothing is deleted early, statements that free room work, and the cluster recovers by itself.
`recordsAreRefusedAndKept...` and `andWhileACheckpointHasNone` restart every node meanwhile, and then find every row.

| Way to take records sooner | Why not |
|---|---|
| Expire the records all the same | Those since the last save are all that a restart has. Windows and joins would be wrong |
| Delete the old file to make room for the new | The log was cut at the old one. A power cut while the nodes rewrite it loses the table or the windows |
| Save only a table's changes | That is what the log already is, and it must be kept just the same |
| A second cut for streams, which passes a table that is not saved | It frees room only where streams have expired records, and ticks would still pile up behind the first. Records would go on filling a disk that cannot hold what the cluster already has |

**What is left.** Ticks still use up the last 1/64 in the end, at some tens of MB a day.

**Cost.** Records are refused earlier, by the size of the largest table, checkpoint or snapshot. `CREATE` and writes by SQL can now get 429 `disk_full`.
One node that is all but full refuses them for the whole cluster.
