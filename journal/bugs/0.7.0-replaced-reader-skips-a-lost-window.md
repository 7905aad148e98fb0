# A reader that was replaced just after a loss gave no `lost` line for its windows

**Who found it.** The simulator, with seed 6000006.

**How it showed.** The log was in doubt for four seconds. A filter over another query's results was replaced in the first ticks after that. One window that ended in the doubt had a marked input, whose rows the filter left out. It gave neither a result nor a `lost` line. No row was wrong, and the subscriber did get the stream's `lost` notice.

**Cause.** A shard tells of a lost end only to the queries that began before the log resumed. A replacement on a stream takes over after that time. A reader's replacement takes over where its derived stream stands, which trails the log. So it gave windows of the lost end, which only the life before it had been told of. The input had rows there, so it had no `lost` line to pass on.

**Fix.** From level 10, `NamedLosses.missedBy` gives such a replacement the stamps from its first whole window to the end of the last lost end, if its derived stream is older than that. Those windows are marked, and the ones with no rows give a `lost` line.

**Cost.** Where the input follows old data, the replacement's windows are marked until the data reaches the time of the loss, as those of a reader that was there at the loss are.

**Tests.** `LostEndTest.norDoesAReaderThatIsReplacedBeforeItsInputHasPassedOne`, and the seed in `SimulationTest`.
