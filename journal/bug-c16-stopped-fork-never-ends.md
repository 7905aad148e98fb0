# C16: a stopped query's fork never ends on a much smaller heap

**How it showed.** An independent tester of the fix for [C6](bug-c6-restores-without-room.md) restarted a node of 1,200 MB on 80 MB. A query of a million groups was stopped, but one slice tried to restore its checkpoint every 16 s
for good. It held the log back, its subscriber got no error, and `DROP` did not help. Before that fix the node did not come back at all.

**Cause.** A stop is dated at the fork's reach, so that [no delivered window is taken back](bug-l3-stop-takes-back-windows.md). The fork must work up to there from its checkpoint, and the heap has no room for that.

**Still open.** `FullHeapTest.aDroppedQueryWhoseCheckpointNoLongerFitsEndsAllTheSame` shows it. No fix has been tried. Ending such a fork without what it owes could lose delivered windows, so it should need an operator's word.
