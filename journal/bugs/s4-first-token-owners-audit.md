# S4: the first token, owners and the audit record

| How it showed | Cause | Fix |
|---|---|---|
| A node with an empty disk trusted a revoked first token until it had a leader | It had only its own files to go by | It asks the nodes within reach first. With none in reach it has nothing to give away |
| `DROP QUERY mine CASCADE; CREATE QUERY theirs ...` put one user's text under another's name | A name that was dropped and created in one request kept its owner. That was meant for an administrator's replacement | From the third edition, only then |
| A `declare-lost` or `accept-loss` that ended in 503 could take effect with no entry | Raft is told first, and the request was given up after 4 s | The node sends an entry, marked `_unconfirmed`, until a leader takes it. It is on that node's disk before Raft is told, and is sent again after a restart |

**Tests.** `aWordThatReachedOnlyRaftIsAuditedToo`, `AccessTest.aRevokedFirstTokenStaysRevokedOnAnEmptyNode` and `aQueryThatTakesTheNameOfAnothersReaderIsItsAuthors`.

At first that entry was only in memory, and was lost if the node stopped before there was a leader. A reading of the fix found that.
`AccessTest.soIsOneWhoseNodeLostPowerBeforeThereWasALeader` fails without the file, `audit-owed`. It costs each of these orders one sync. A node whose disk has no room at all still keeps the entry in memory
alone, since refusing could block the only way to recover.

## A user's own entries

The first list of known bugs had this too: any 100,000 changes pushed out all that their user had done before. That needed no ill will. A program that writes a table by SQL once a second lost, within two days,
the record of its user's tokens and drops. Each action of each user now has its own share, and the largest share loses its oldest entry. `AuditLogTest.norItsOwnRarerDeeds` fails without that.

## Floods of one kind

Some 100,000 changes of one kind still pushed out that user's older ones of the same kind. With alarm orders, whose entries hold their text, 140 statements were enough.

**Fix.** From the seventh edition no entry leaves the voters' memory until it has been filed in the log. A tick carries a page of up to 256 Ki characters, the sequencer remembers which tick has which numbers,
and the cut keeps those ticks for 7 days. A reader gets the tick's index from the leader, and reads it from the tick history. A cluster that never fills the record files nothing. The entries of earlier releases
are filed like any others.

| Other way | Why not |
|---|---|
| An ordinary stream, written by the leader | Its writes can fail or lag, so the sequencer would have to refuse changes meanwhile, though `DROP` and revocations must always work. It would have to be hidden from `read` tokens, and kept from `DROP` and ingest. It would keep ticks just as long |
| Refusing changes while young entries would be lost | It would stop a program that writes a table once a second, and could refuse a revocation |
| A file on each voter | It needs its own repair, and its own part in the disk account |
| The node's log | That is outside the disk account, so a user could fill the disk through it |

**Tests.** `AccessTest.aUserCannotPushItsOwnDeedsOutOfTheAuditRecord` floods three nodes, restarts them with one disk empty, and reads every entry. `AuditLogTest` has expiry, snapshots and a flood inside one tick.

**Cost.** While anything is filed, every node keeps up to 7 days of ticks, as it does for a stream with that retention. A longer time would grow that with no way to free it. An entry that is over 7 days old can still be pushed out.
