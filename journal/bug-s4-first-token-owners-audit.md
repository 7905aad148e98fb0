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

**Still open.** Some 100,000 changes of one kind push out that user's older ones of the same kind (`AccessTest.aUserCannotPushItsOwnDeedsOutOfTheAuditRecord`). The gap shows in the entries' numbers. A record of bounded size
must forget or refuse, so only these were left:

- **Refusing changes** while young entries would be lost. It would stop that same program, and could refuse a revocation.
- **A file on each voter.** It must be in the disk account, so it only raises the count: 2,500 requests that name 40,000 queries each fill 1 GiB.
- **Writing what leaves to the node's log.** This was written and taken out again. That log is outside the disk account, so a user could have filled the disk through it.
