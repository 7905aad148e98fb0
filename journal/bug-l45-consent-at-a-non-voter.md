# L45: an `accept-loss` that went to a node with no vote excuses a second loss

**Found by** an independent tester of the fix of [E74](bug-e74-one-consent-two-losses.md). On four nodes, two voters lost their disks twice within 10 s. The cluster went on the second time with no second order, so nobody could restore those disks first. Subscribers were told of both losses.

**Cause.** A consent ends when its node applies a Raft entry, and only voters do. The other node answers the next blocked election with the same consent.

**Open, and no fix has been tried.** That node could end its consent at its next tick, if it can tell a new tick from one that it is only catching up with. `SecondLossTest.alsoIfTheFirstOrderWent...` is expected to fail.
