# C43: a subscriber hears nothing for up to 2 s inside a large window

**How it showed.** Simulator seed 770091 at ff47c21c failed `NeverSilentlyStale`: a subscription stood inside a window for 900 ms. No result was wrong or lost.

**Cause.** A one-way partition kept the node's requests from two replicas of the shard, and the third did not have the window yet. A trace of the read shows all three asked in turn until the partition healed,
1.3 s later. `progress` cannot be sent inside a window's line, and a read is given up only after 2 s. This is what [D10](d10-lost-piece-stalls-a-window.md) left.

**Fix.** Once a piece is overdue, the node also calls each replica on the connection that ticks use, and that call needs no disk. If none that may have the window answers within about 300 ms, the subscription ends, and
its client resumes elsewhere. `LostPiecesTest.aWindowThatNoReplicaCanFinish...` stages it. A window still stands while a replica that answers is reading it from a slow disk.

Seed 1000125 showed the same silence among crashes and slow disks. It passed again before this fix, since other changes had moved its timing, so its cause was never found.

These ways were reasoned about, and not built.

| Way | Why not |
|---|---|
| End the subscription after 400 ms | The node still hears the replicas, so it cannot tell this from a slow link or disk. There each try would be cut off, and the window would never arrive, as in [C40](c40-reader-sent-away.md) |
| Send blanks between the rows | A client that reads lines would still hear nothing |
| Fetch the window before its line begins | A large window would be whole on the node, for each subscriber |
