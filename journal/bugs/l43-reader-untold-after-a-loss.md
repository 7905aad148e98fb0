# L43: a reader with no rows says nothing of input windows that a loss has left short

**Found by** the simulator's check of layers, once it demanded `lost` lines. A join had no line for a window that ended just after a lost end, though its input's window overlapped that end.

**Cause.** An input's window that has rows passes on only its mark, which does not say whether records were lost or delayed. So a reader that gives no rows for it, such as a filter on a sum that is now too low, gives no line.
The reader does give `lost` lines for the lost stretch itself. What it omits are the later windows of a sliding or long input.

**Fix.** The subscriber's node works out how far each loss reaches through the layers, and gives a `lost` [notice](../notices.md). Storing in each result why it is marked would have changed the results' format.
Where one shard went on without some batches, the view does not know when they were accepted. So the readers above that shard are told of all the time from its last sound moment until the loss was accepted.

**Test.** `LostEndTest.aReaderTellsOfEachWindowThatALossLeftShort`.
