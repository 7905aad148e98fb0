# W22: data that runs faster than the clock can leave a paused node's rows behind

**Found by** an independent tester of the [fix for piled-up backfills](bug-w21-marks-end-before-backlogs.md). Two collectors on two nodes worked through a backlog at five times the clock's pace, and one node paused for 6 s.
Two windows were short with no mark, and an alarm on their count raised. Earlier releases are wrong there too. At two and three times the pace, the windows were whole.

**Cause.** In a hold, a watermark on the data trails the newest stamp by what live data could have gained. Faster data carries it past the rows that wait.

**Tried.** Stopping the watermark altogether gives whole windows. But one producer's backfill then keeps every window open, and its query is stopped for good.

**Left to try.** Mark just the windows that such a move closes. Today's marks cover every window that starts before the present, so this needs a mark that ends at a time of the data.

**Test.** `FastDataInAHoldTest.andAtTenTimes`, which is expected to fail.
