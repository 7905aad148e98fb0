# W22: data that runs faster than the clock left a paused node's rows behind

**Found by** an independent tester of the [fix for piled-up backfills](w21-marks-end-before-backlogs.md). Two collectors on two nodes worked through a backlog at five times the clock's pace, and one node paused for 6 s.
Two windows were short with no mark, and an alarm on their count raised. Earlier releases are wrong there too. At two and three times the pace, the windows were whole.

**Cause.** In a hold, a watermark on the data trails the newest stamp by what live data could have gained. Faster data carries it past the rows that wait.

**Tried.** Stopping the watermark altogether gives whole windows. But one producer's backfill then keeps every window open, and its query is stopped for good.

**Fix.** From the sixth edition, such a move comes with a `WindowsLost` that ends at the new watermark, so the rest of the backfill has no mark. Alarms on records run by the log's time, and the first attempt left their raises unmarked. `TimersMarked` covers those.
A lone producer's watermark waits for it, so `Sharing` keeps its backfill unmarked. A collector that is still behind when the hold would end is [followed like any other](w21-marks-end-before-backlogs.md).

A tester's live gateways uploaded 30 s at a time, which passed for fast data and lost an alarm to needless marks. A shared stream's held watermark now also trails by the time since it last moved.

**Limit.** Noticing a stall takes up to 0.5 s, in which data at ten times the clock's pace moves 5 s. A shorter delay does not leave such rows on time.

**Test.** `FastDataInAHoldTest`.

**Cost.** A hold marks the windows that several producers' backfill passes in it, even if none of their rows was waiting.
