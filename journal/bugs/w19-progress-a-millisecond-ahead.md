# W19: `progress` was a millisecond ahead of every clock

**Found by** an independent check of new seeds: 930373, one node, before any fault. No result was wrong, but the simulator allows no lead, so seeds could fail on it.

**Cause.** A node keeps the difference between its wall clock and its steady one. Both are rounded down, so that difference takes two values. Since our fix that slews small steps (W13), the higher one was kept for 100 ms.

**Fix.** A difference of one millisecond is taken at once. `SteadiedClockTest.itIsNeverAheadOfAWallClockThatIsRight` fails without that. The seed's timing had moved with other fixes, so it could not be rerun as it was.
