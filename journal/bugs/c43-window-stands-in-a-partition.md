# C43: a subscriber hears nothing for up to 2 s inside a large window

**How it showed.** Simulator seed 770091 at ff47c21c failed `NeverSilentlyStale`: a subscription stood inside a window for 900 ms. No result was wrong or lost.

**Cause.** A one-way partition kept the node's requests from two replicas of the shard, and the third did not have the window yet. A trace of the read shows all three asked in turn until the partition healed,
1.3 s later. `progress` cannot be sent inside a window's line, and a read is given up only after 2 s. This is what [D10](d10-lost-piece-stalls-a-window.md) left.

**Still open.** `LostPiecesTest.aWindowThatNoReplicaCanFinish...` stages it. These were reasoned about, and not built.

| Way | Why not |
|---|---|
| End the subscription after 400 ms | The node still hears the replicas, so it cannot tell this from a slow link or disk. There each try would be cut off, and the window would never arrive, as in [C40](c40-reader-sent-away.md) |
| Send blanks between the rows | A client that reads lines would still hear nothing |
| Fetch the window before its line begins | A large window would be whole on the node, for each subscriber |
