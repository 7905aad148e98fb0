# L51: voters that vouch for a folder were tried, and taken out

L51 is open. This fix was built in 87e5c8d3. It let one real restore lose a record untold, and a needless stop is the lesser harm, so it was taken out again.

**Found by** a model testing deployments of an earlier release. [Its first entry](l51-fsgroup-looks-like-a-restore.md) shows that nothing in a folder can tell `chown` from a restore.

**The lead that it left** was that the voter which stayed up knows how far the others had acknowledged. That is not enough. The two may have been copied while they ran, then have been cut off from the third, committed more, and been restored.
They would hold all that the third knows of.

**The attempt** rested on two facts.

1. A voter that is stopped in order ends its Raft log with its start's id, from level 10. So that start did nothing after what the folder holds.
2. Any later start does nothing until a majority's worth of the others have introduced it. One voter of three, or two of five, who have heard of no start between that one and the present therefore rule it out.

The folder then counts as an original, and the rules of elections are as they were. A voucher must have the same last roster, or other voters might have introduced a start. Its memory is its process's, so one that has restarted vouches for nothing.

| Also considered | Against it |
|---|---|
| A file that says "stopped" | A copy that is made during the stop could have that file and an older log |
| Let the candidate judge | Only the voter that stayed up knows, and its log may be the shortest |

**What it left.**

- A node that was killed has no such end, and looks like a copy of a running node. Two of three, killed and given `chown`, still need `accept-loss`.
- When all nodes restart nobody can vouch, and a possible loss is told.
- One restore that was caught is now taken for `chown`. The third voter runs but is cut off, is declared lost, and the two go on without it. Both are then restored to copies from the stop before that, and the third is let back in without a restart.
  `ChangedOwnersTest.aRestoreIsCaughtThoughTheThirdMissedItWhileItWasDeclaredLost` failed on that. A limit on the voucher's silence alone would not close it, since a voter can be declared lost after a second.
  The design that would is a lease: no vouch after a silence of W, and no start that was stopped in order is introduced without a lost voter until W has passed. That delays `declare-lost` by W, and was not built.

**Cost.** One more sync as a voter stops, and a round trip before a voter that looks like a copy is introduced.

**Tests.** `ChangedOwnersTest` has the case, with its mark, and three restores that any fix must still catch.
