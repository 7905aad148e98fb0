# E4: TIME_WEIGHTED_AVG gave 116 for 231

It was on the first list of known bugs.

**How it showed.** A fault value of 3.4e38 that ended before a window spoiled that window's mean.

**Cause.** The first step was summed whole, the sum was rounded, and then the part before the window was subtracted.

**Fix.** `LaterSum` takes the first step out of the exact sum, before it is rounded. Times are weighed in units of 2^48 ms, so that no product overflows and is
left out. Clipping each step as it is folded would have needed no new state, but hopping windows share a step and clip it differently.

**Test.** `MetersTest.aValueThatEndedBeforeAWindowLeavesNoTraceInItsMean`.

**Cost.** 72 more bytes for each group and slide. Values below 1e-290 lose digits. Stored queries keep their plans.
