# A41: an alarm's `lost` line covers the two before it

**Found by** the full check, in seed 3 of `MeasuredAlarmSimulationTest`, once other fixes had given that seed a new course.

**How it showed.** An alarm on measured time gave `lost` lines for 22650 to 28399 and 28399 to 28400, and then one for 22650 to 29000. No row was wrong, but a line must begin where the one before it ended, or later.

**Cause.** Two parts tell of such an alarm's losses. `LossNotices` tells of lost records, here a lost end of the log. `Blindness` tells, at each whole second, of a spell in which the watermark did not wait.
It begins its line at the alarm's last result, but did not count the other's lines as results. So the two overlapped whenever records were lost in such a spell.

**Fix.** Every loss that is told moves the start of the next blind line, and earlier losses are told before that start is chosen. It applies from level 8, so that old logs replay the same.

**Wrong guesses.** The fixes of A37 and H71 were suspected. Neither touches the engine, where a test shows the bug alone.

**Cost.** The blind time between the last line and a loss has no line of its own, just as if a change had come there.

**Tests.** `MeasuredAlarmTest.aLossInSuchASpellIsNotToldAgain` and the two after it. The seed is unchanged.
