# B18: `INCREASE` is short on a counter that is reset each night

**Found by** a model that tried other people's bug reports on 0.5.0.

**How it shows.** After a day of 11, the readings 0, 11, 22, 33, 44 give 33. The window is marked, but so is every day of such a counter.

**Cause.** 11, 0, 11 is what a dropout looks like, so the jump back to the peak counted as nothing. The rule did ask whether a true reset could have risen as far, but only by the steps before the jump, and then gave NULL.

**Fix.** From level 9, a jump from under half of the peak is use if it is at most twice a step before it, or the next one. A register with a lifetime on it has no such step. If only the next rise shows it, that
step has what the jump left out, and the mark. So the total is right, though the use may come one window late.

Reading the rule again showed a worse case with no mark. A day's total may be less than one usual step, as for a solar panel in cloud. Its reset was then a dip, and the next day was short by that total. A fall to under half of the peak is now never a dip.

| Option | Why not |
|---|---|
| Take every fall to 0 for a reset | A dropout would bill a meter's lifetime, which was [E4](e4-counter-falls.md) |
| Learn that a counter is reset at one time of day | It fails on the first night, which is the reported one, and a modem that restarts nightly has the same habit |
| Believe any later step, and not just the next | A step over a long silence would prove an old dropout to be a reset |

**A limit.** 11, 0, 11, 12, 13 still gives 2, with the mark. A dropout gives the same readings, and is likelier where every other step is so small.

**Tests.** Four cases of `MetersTest.aCounterIsNeverBilledItsLifetime`, and the simulator's `SerialCounter`.
