# W20: a fork counted a batch twice after a restart

**Found by** an independent tester of the core, with the saved promise check on three nodes (seed 9301): one node gave 15 windows with a row counted twice, unmarked, and the other two gave them right.

**Trigger.** Forks with enough state to queue for their turns to save, a stall or shutdown of over 20 s, and then a start from what they saved. Clean restarts were enough.

**Cause.** `ShardRun.advanceIfLater` said no for two reasons: the shard was already there, or it had to save and had no turn. Its caller took both for the first, and merged the next epoch's partials.
When the turn came, the shard stepped to the start of that epoch and saved. The checkpoint had the epoch's records, and named a tick before them to go on from. Whoever started from it added them again.
Our own fix for starving forks (C6) made the wait common, by having any overdue fork save. 0.2.0 waited only at a fork's edge, and by reading had the same hole there.

**Fix.** A shard merges an epoch only when it stands at the epoch's start, or is sure to step to its end at once. The second part closes a way that was found by reading alone: the lane of alerts merged
a covered epoch, waited for a turn, and could then step to a floor before that epoch. An invariant now stops a node sooner than let it save records that are later than the checkpoint.

**Test.** `CheckpointTurnsTest` gives an id twice without the fix. Its first form passed without it: the forks were saving wrongly only in the replay after the first restart, so it took a second one.
Alarms in the same scene did not reach the second way, which has only the invariant and the simulator's seeds.

**Why the simulator missed it.** Its stalls are shorter than 20 s, or its forks are too small to queue.

**Cost.** None was measured. A checkpoint that an earlier build saved wrongly cannot be told from a right one.
