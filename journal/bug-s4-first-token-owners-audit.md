# S4: the first token, owners and the audit record

| How it showed | Cause | Fix |
|---|---|---|
| A node with an empty disk trusted a revoked first token until it had a leader | It had only its own files to go by | It asks the nodes within reach first. With none in reach it has nothing to give away |
| `DROP QUERY mine CASCADE; CREATE QUERY theirs ...` put one user's text under another's name | A name that was dropped and created in one request kept its owner. That was meant for an administrator's replacement | From the third edition, only then |
| A `declare-lost` or `accept-loss` that ended in 503 could take effect with no entry | Raft is told first, and the request was given up after 4 s | The node sends an entry, marked `_unconfirmed`, until a leader takes it. It is lost if that node stops before there is a leader |

**Tests.** `aWordThatReachedOnlyRaftIsAuditedToo`, `AccessTest.aRevokedFirstTokenStaysRevokedOnAnEmptyNode` and `aQueryThatTakesTheNameOfAnothersReaderIsItsAuthors`.

**Still open.** A user can push its own entries out of the audit record, by making some 100,000 more. Any order of forgetting can be gamed so. Refusing changes while young entries would be lost was weighed, and
not done: it would stop a program that writes a table by SQL about once a second. The record needs to be kept on disk, outside the replicated state. The gap does show in the entries' numbers.
