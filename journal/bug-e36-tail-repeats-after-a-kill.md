# E36: `tail --cursor` repeats lines after `kill -9`

**How it showed.** The manual says so, and a review of the manual for doubled answers picked it out.

**Cause.** The cursor is saved every 100 ms, after the lines that it counts.

**Still open.** A pipe and a file cannot be written in one step, so a kill between the two either repeats a line or skips one, and a repeat can be recognised by its `window_end`. Saving after each line would only narrow that,
at a sync a window. `kafka out` has transactions, and repeats nothing. The test is `TailPrinterTest.aLineThatWasPrintedBeforeAKillIsNotPrintedAgain`.
