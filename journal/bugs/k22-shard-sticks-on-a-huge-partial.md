# K22: a shard could stick on one huge partial

It was on the first list of known bugs.

**How it showed.** By reading. An epoch behind the floor is known to fit, so nobody could be split off or stopped in it. If one batch's partial was over 120 MiB all the same, and the only replica
that had closed the epoch was lost, the rerun overflowed for ever and held the log's cut. Folders of 0.1.0, which had no such limit, could get there.

**Fix.** Once the same epoch has overflowed for four minutes with every replica up, none has a checkpoint to hand on. `Submission.Unfoldable` then stops the costliest query at that epoch, and the shard goes on.
It is the one stop that may be dated before a window that was given. Nobody has that window any more, and the message says so.

**Test.** `BudgetTest.oneThatOverflowsEvenThen...`. No test builds a real partial of that size.

**A way not taken.** Cutting the partial by rows would save the query, but coverage is by whole batches throughout.
