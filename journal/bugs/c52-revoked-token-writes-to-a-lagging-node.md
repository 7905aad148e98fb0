# C52: a node that lags accepts a revoked token's rows (open)

**Who found it.** A model checking the manual's promises on real nodes.

**How it shows.** A follower is paused for 0.3 s while a token is revoked at the leader. The token then sends it records, a table row and a statement. In 6 of 6 runs the statement got 401, but the records and the row got 200, and the records were in the log.
It lasts until that node's next tick, and 2 s at most. Release 0.4.0 was not tried.

**Cause.** `SequencerState.refusalIfRevoked` judges only submissions that are `OnBehalf` of a caller. A batch of records or rows names none, so only the node that takes it checks the token.

**What was tried.** No fix was tried. It was found too late to change how records are accepted safely.

**Test.** `AccessTest.aNodeThatLagsTakesNoRecordsFromARevokedToken` is marked for it. It sends records, and no table rows.
