# L25: a table's load that was applied got a final 413 when it was sent again

**Found by** an independent tester of the core. A numbered load took the last of the tables' share, and was repeated as after a lost reply. The answer said that nothing was applied, though readings were being joined to its rows.

**Cause.** A node judged the room before the sequencer had seen the number. `INSERT` did the same.

**Fix.** Before it refuses a numbered load for room, the node asks the sequencer whether it is a repeat (`Submission.Recall`). A statement's refusal goes through the log, like its other refusals.

**Tests.** `LargeStateTest.aLoadThatTookTheLastRoomGetsItsFirstReplyWhenItIsSentAgain` and `soDoesAnInsert`. Both fail without the fix.

**Cost.** Such a refusal takes a tick. A numbered statement that was refused so is refused again under that number, even once there is room.

## A copy that was still on its way

**Found by** reading the fix. A load's node paused with it, another table took the room, and the repeat got a final 413 from another node. That table was dropped, the node went on, and the first copy was stored.
The leader judges the room again, so it takes room that comes back in between, or a leader with a larger heap.

**Fix,** from the sixth edition. The sequencer remembers the refusal under the load's number and digest. The test is `LargeStateTest.aLoadThatWasRefusedIsNotStoredByACopyThatWasHeldUp`.

**Cost.** The same rows need a new number once there is room, as a statement does, and the 413 says so. Other rows may still use the old one, unless they are refused too: at first their refusal took the place of the earlier one, as an independent tester found (`norAfterOtherRowsWereRefused...`).
