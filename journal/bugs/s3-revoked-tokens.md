# S3: a revoked token went on reading, and could run a recovery

It was on the first list of known bugs.

| How it showed | Cause | Fix |
|---|---|---|
| Cursors, idle sessions and a table's download outlived the revocation | The token was checked only on calls into the node, and those make none | `Gate.onRevocation` tells the protocols. A session gets a fatal error. A streamed reply has two more chunks or 1 s for its last line |
| Idle connections kept their user's quota | | They count as strangers again |
| A node that had been down let a revoked administrator run `accept-loss` and `declare-lost` | Both go by the node's old token file, and tell Raft before any leader sees them | The node first asks every node within reach (`Revocations`) |
| The healthy cluster then applied them | The sequencer never looked at the caller's token | From the third edition it refuses a revoked one. A long request that has begun is finished, as it is all or none |

An idle HTTP connection is not closed, so that its next request gets a 401 and not a reset.

**Tests.** `RevocationTest`, `SessionsTest.revokingEndsIdleSessionsAndCursors`, and in `AccessTest`, `aNodeThatMissedARevocationAsksTheOthersBeforeItActs` and `theSequencerRefusesWhatARevokedTokenSubmits`.

**Cost.** `declare-lost` and `accept-loss` take 0.6 s longer while a node is down.
