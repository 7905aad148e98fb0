# H72: a consent covered a loss that came just after it

**Found by** a model fixing [H56](h56-consent-held-between-nodes.md), by reading.

**How it showed.** A record was acknowledged, and an operator ran `accept-loss`. Every node then lost its batches before the next checkpoint. The cluster went on, where it should have waited for a backup or another consent.

**Cause.** `LossAccepted` names a tick, and covered every batch up to it that a shard still needed, whenever that was found to be gone. Lost checkpoints were covered until the next cut too, and results that a sink or a query had yet to read were covered for good.

**Fix.** A node cannot change its disk without another start. So from level 8 the log ends a consent when it admits another start of a member that is not written off. Backups heed that too. A start runs before it is admitted, which leaves two races, and `Starts` closes both.

| Race | What closes it |
|---|---|
| The nodes that caused the loss are admitted just after the consent, and end it | The command first asks each member for its start, and waits up to 2 s for the log to have those |
| A start that is not yet admitted says that it has no copy | Before a replica gives anything up, every member that it relied on must name the start that the log knows |

It was not built as a list of starts in the consent, which the first idea was, because a backup needs the same verdict and has only the view. A replica's own start would not do either, since the disks that go need not be its own.

**What it cannot tell.** Files that vanish under running nodes have no date, so a consent covers them until some node starts again.

**A reader of a stopped input.** A model testing the fix found by reading that `InputReader.isGivenUp` still heeded a consent that had ended, and stopped the reader with an error. It now asks `isAcceptedAfter`, as the rest do.
Such a reader could then wait with nothing that asks for another consent, so the problem in `status` names `accept-loss` if an input has stopped. `LostInputTest.evenIfAnEarlierLossWasAcceptedSinceTheStop` shows both. A first attempt with a `UNION ALL` of small windows showed nothing, since that reader had read as far as the stop before the loss.

**Tests.** `DataLossTest.aConsentDoesNotCoverALossThatComesBeforeTheNextCheckpoint` and the two after it.

**Cost.** A restart before the cluster has gone on takes another `accept-loss`. So does a restore from an archive that was made in those seconds, and a backfill or a paused sink that meets an old loss after a restart. The command takes 0.7 s longer while a member is silent. Level 7 is as before.
