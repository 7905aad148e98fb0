# L43: a reader with no rows says nothing of input windows that a loss has left short

**Found by** the simulator's check of layers, once it demanded `lost` lines. A join had no line for a window that ended just after a lost end, though its input's window overlapped that end.

**Cause.** An input's window that has rows passes on only its mark, which does not say whether records were lost or delayed. So a reader that gives no rows for it, such as a filter on a sum that is now too low, gives no line.
The reader does give `lost` lines for the lost stretch itself. What it omits are the later windows of a sliding or long input.

**Still open,** and no fix has been tried. A result would have to store why it is marked, or each reader would have to work out how far a loss reaches through the layers under it.
`Stacked` therefore demands lines only for the windows that end in a doubt.

**Test.** `LostEndTest.aReaderTellsOfEachWindowThatALossLeftShort`.
