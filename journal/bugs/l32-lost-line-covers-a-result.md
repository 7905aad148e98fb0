# L32: a `lost` line could reach back over a result

**How it showed.** `MeasuredAlarmSimulationTest`'s seed 3, once [a loss that cannot be ruled out](l30-restore-begins-a-second-history.md) was told in its runs. A `lost` line began before the window that had just been given.

**Cause.** The windows of a lost end are told as one line, though some may have rows from before it.

**Fix.** From the fifth edition a result among them parts the line. That went by the line's start, which says too little where windows share one: `CUMULATE` still reached back, or left a line out.
From the sixth edition the pending notice keeps the end of its first window, in checkpoints too. A slice knows nothing of another's rows, so [delivery moves the start of its line](w42-slices-cut-lost-lines.md).

A line's `from` is the start of its first window. Where windows overlap, as in `HOP` and `CUMULATE`, that is before the end of the result that it follows, as it is for the next result.

**Tests.** `LostEndTest.noLostLineReachesBack...` and `norWhereWindowsShareTheirStart`, `SameLostLinesTest`, and `GapCheckpointTest.aRestoredShardKnows...`.

**Cost.** 16 bytes in a checkpoint for each query, while it is inside a lost end.
