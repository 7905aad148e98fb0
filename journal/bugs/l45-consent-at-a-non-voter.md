# L45: an `accept-loss` that went to a node with no vote excuses a second loss

**Found by** an independent tester of the fix of [E74](e74-one-consent-two-losses.md). On four nodes, two voters lost their disks twice within 10 s. The cluster went on the second time with no second order, so nobody could restore those disks first. Subscribers were told of both losses.

**Cause.** A consent ends when its node applies a Raft entry, and only voters do. The other node answers the next blocked election with the same consent.

**Fix.** A blocked candidate names the starts of its electors, and a consent is for those. It is void in an election where any of those voters has another start. A voter cannot lose its log without starting again,
so this holds whichever node took the order, and however late its messages come.

**Ways not taken.** Ending the consent at the node's next tick needs it to tell a new tick from one that it is only catching up with. Naming only the emptied voters says nothing where none is emptied, and the election
is blocked because a commit is known that no log has.

**Test.** `SecondLossTest.alsoIfTheFirstOrderWent...` fails without the fix.

**Cost.** If a voter restarts between the order and the election, the operator gives the order again.
