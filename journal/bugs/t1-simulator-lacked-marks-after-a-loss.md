# T1: the simulator did not expect an alarm's mark after a loss

**Found by** a full run of the tests, once other fixes had moved the courses of seeds 2000008 and 4000008.

**How it showed.** `Marked` found a mark on an alarm's change, 3 to 5 s after a loss that could not be ruled out.

**Cause.** Since [A6's fix](a6-state-after-a-loss.md), a change is marked if its hold or silence overlaps a loss. In seed 4000008 the silence began at 17.5 s, and the doubt ran from 18.7 s. `SerialAlarm` had never been given that rule.

**A wrong guess.** We first suspected the newest change to delivery, but both seeds fail without it too.

**Fix.** The reference follows the manual's rule. Marks are still compared exactly, so it now also demands this one. That costs nothing.

**Test.** `SimulationTest.keepsEveryPromise`, with those seeds.
