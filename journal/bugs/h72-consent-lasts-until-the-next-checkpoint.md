# H72: a consent covers a loss that comes just after it

It is open.

**Found by** a model fixing [H56](h56-consent-held-between-nodes.md), by reading. It has been shown only in the simulator.

**How it shows.** A record is acknowledged, and an operator runs `accept-loss`. Every node then loses its batches before the next checkpoint. The cluster goes on, where it should wait for a backup or another consent.

**Cause.** `LossAccepted` names a tick, and covers every batch up to it that a shard still needs, whenever that is found to be gone. By the code, lost checkpoints are covered until the next cut too.

**What was tried.** No fix was built. Two were weighed, and were too risky to land at the end of the release.

| Way | Risk |
|---|---|
| The log ends a consent when it admits another start of a node | After a blocked election, the nodes that caused the loss can be admitted just after the consent. The command would succeed, and the cluster would still wait |
| A replica heeds only a consent that is later than its own start | The disks that go need not be its own. A cluster that is restored from an archive with an accepted loss would also wait |

An exact fix would have the consent name each member's start, as a blocked election's does, and have a holder name its start when it says that it has no copy.

**Test.** `DataLossTest.aConsentDoesNotCoverALossThatComesBeforeTheNextCheckpoint`, which is marked.
