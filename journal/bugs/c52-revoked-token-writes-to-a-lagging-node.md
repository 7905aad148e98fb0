# C52: a node that lags accepts a revoked token's rows

**Who found it.** A model checking the manual's promises on real nodes.

**How it shows.** A follower is paused for 0.3 s while a token is revoked at the leader. The token then sends it records, a table row and a statement. In 6 of 6 runs the statement got 401, but the records and the row got 200, and the records were in the log.
It lasts until that node's next tick, and 2 s at most. Release 0.4.0 was not tried.

**Cause.** `SequencerState.refusalIfRevoked` judges only submissions that are `OnBehalf` of a caller. A batch of records or rows names none, so only the node that takes it checks the token.

| Option | Verdict |
|---|---|
| Each request in a batch names its token | Exact, but a new format, and bytes and a lookup for each request on the hot path |
| Refuse every batch that was checked before the last revocation | Each revocation would fail other producers' requests |
| Answer the revocation only once it holds everywhere | Chosen. It needs no new message, so it works beside 0.5.0 |

**Fix.** A node's copy of the tokens was already a lease, which lapses 2 s after its last tick. The node that takes a revocation now asks each other node until that says it has heard, and otherwise waits 3 s for the lease.
A request that a node had admitted before the revocation returned may still be logged. The two overlap, so either order is right.

**Cost.** One question to each node, and 3 s while one is down. A node whose every tick is over a second late has a lease that is longer by as much.

**Test.** `AccessTest.aNodeThatLagsTakesNoRecordsFromARevokedToken`.
