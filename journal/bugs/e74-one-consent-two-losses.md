# E74: one `accept-loss` excused a second loss, which nobody was told of

**Found by** an independent tester of the operator's tools, as a suspicion. In the simulator the survivor was cut off 2 s after the order. The other two acknowledged a record, and lost their disks again.
The survivor then went on by itself. The record was gone, with no `lost` line.

**Cause.** The consent lasted 10 s, whatever happened. A voter moves the term far on only once for each consent, and that leap is all that records a loss.

**Fix.** A voter's consent ends when it commits any entry, since the election has then been won. A second loss waits for a second order. A voter that has not yet seen a commit has yet to apply the first leap, whose `lost` lines then cover both.

**Test.** `SecondLossTest` fails without the fix.

**Cost.** If the new leader fails after its first commit, and before the others have their logs whole, the operator may have to give the order again.
