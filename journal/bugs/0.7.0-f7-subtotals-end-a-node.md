# F7: one batch on a wide stream ended a node

**Found by** a model testing the planner of 0.6.0.

**How it showed.** 80 queries each summarised the 250 columns of one machine. A request with a row for each of 16,000 machines ran the node out of heap, and sometimes again at its restart.

**Cause.** `Subtotals` made a cell with every route's states for each key of a batch, whether or not a query wanted that key. It bounded the groups at 16,384, and not their bytes. A cell had 34 kB.

**Fix.** The cells may take a quarter of the fold's limit of bytes, and 8 MiB at most. They are flushed before a block could pass that. Where even one block's cells would not fit, the rows are matched one by one.

| Also considered | Against it |
|---|---|
| Charge the cells to the fold's effort | The batch would overflow, and queries would be split off for the sake of a short cut |
| Make cells only for keys that a route wants | That is a lookup in each route for each row, which is the cost that subtotals avoid |

**Test.** `SubtotalsTest.theCellsOfAWideStreamKeepWithinTheLimit`, on a heap of 128 MiB.

**Cost.** Cells of over 4 kB get no subtotals, and on a heap of 512 MiB those of over 1.3 kB.
