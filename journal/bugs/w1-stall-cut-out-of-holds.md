# W1: a stall was cut out of a hold on measured time

It was on the first list of known bugs.

**How it showed.** All nodes paused for 5 s while a meter sagged for 3 s. Every reading arrived and none was late, yet `FOR 1 SECOND` raised nothing, with no mark.
A sag that outlasted the stall was raised late by the stall's length.

**Cause.** `HoldClock.OfLog` skipped the log's gaps for every alarm. That is right between two arrivals. It dates from before watermarks were held, when the
readings of a gap were lost. Now they arrive with their stamps. Silence on measured time had the same clock.

**Fix.** Between two stamps, only the gaps that ended before the third edition are skipped, so an old log replays as it was. The timers still wait for the held watermark.

**Test.** `MeasuredAlarmTest.aStallTakesNothingOffAHoldOrASilenceBetweenStamps` compares a stalled run with a healthy one. The test that asserted the old rule now does so for an old log.

**Cost.** Meters that keep nothing through an outage are silent on measured time for its length, and now raise as such.
