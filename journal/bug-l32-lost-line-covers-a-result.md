# L32: a `lost` line can reach back over a result

**How it showed.** `MeasuredAlarmSimulationTest`'s seed 3, once [a loss that cannot be ruled out](bug-l30-restore-begins-a-second-history.md) was told in its runs. A `lost` line began before the window that had just been given.

**Cause.** The windows of a lost end are told as one line, though the first few may have rows from before it.

**Fix, in part.** From the fifth edition a result among them parts the line (`LostEndTest.noLostLineReachesBack...`).

**Still open.** Where windows share a start, as in `CUMULATE`, the pending notice does not show which of them have been given, and a guess could tell one twice. Knowing would take another field in the checkpoint.
`LostEndTest.norWhereWindowsShareTheirStart` shows it. A slice also knows nothing of another's rows. The result is right and marked `gap`, and the line only says too much.
