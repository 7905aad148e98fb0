# H42: a table that nearly fills its share could run a node out of heap

**Found by** a model testing [C50's fix](c50-restart-on-a-far-smaller-heap.md#tables).

**How it showed.** Three nodes of 400 MiB had a table at 94% of its share, and one row was updated every 2 s. Nodes ran out of heap and tried again. In two runs of three, one was left not ready, with "no room in its heap for table".
On 0.4.0 a node exited instead, in its one run.

**Cause,** by reading. A node that falls behind the log's cut fetched another's copy while it still held its own, and a rebuild likewise holds two. That is over half of the heap, in large arrays.
A rebuild that failed counted as a broken change, whose next try is always a rebuild. So the table stood still, fell behind the cut, and was fetched.

**Fix.** The stale copy is let go once the other is whole and sound on this disk. If that one then does not fit, the node is where a restart would leave it, with its own file.
A rebuild that only frees old rows leaves the old store untouched. If it finds no heap, the table goes on with its changes, and tries again 10 s later.

| Also considered | Against it |
|---|---|
| Let go before fetching | The stale copy may be ahead of its own file, and no peer may have one |
| Halve the share | It refuses tables that work today, and a node would still have to load those that it has |
| Rebuild by way of the disk | Every joined query would wait for the read, and alarms keep the old store meanwhile anyway |

**What was left.** A model testing the fix loaded a table of a key and 20 `DOUBLE` columns to its limit, 460,000 rows, on three nodes of 400 MiB. It then paused one node and updated a row every 2 s.
The others ran out of heap in the rebuild and exited, and did so again after each start. Release 0.5.0 did the same.
By arithmetic, each column is an array of just over 4 MiB, which takes a whole region of 8, so two copies of 100 MiB fill the heap. The rebuild outlives that, but the threads beside it do not.

| Tried | Outcome |
|---|---|
| Ask `FreeHeap` for 32 MiB before each new column | Nodes exited in two runs of two. It never refused, and Java's own error came first |
| Ask again before each block of rows too | The same, so what Java calls free may include the waste in those regions. Both were taken out again |

Not tried: storing a column in pieces that are too small to take regions of their own, or charging a large array its whole regions.

**Test.** `TablesTest.andNeverHoldsBothCopies`. The simulator has no collector, so it cannot show the failure itself.

## Removing the second copy

**Fix.** Columns are kept in pages of 4,096 rows, so none is rounded up to regions, and growth shares all but a short last page. Freeing makes only a new index, and a map from the new row numbers to the old
(`Survivors`). The columns are then copied an eighth at a time, a second apart, and never during a save. The copies replace the columns inside the store, so only values from before the new index keep old pages alive,
and an alarm lets go of those at its next step. A table of up to 4 MiB is copied at once. The guard that waited 10 s for room is gone.

| Also considered | Against it |
|---|---|
| Compact in place, or reuse freed rows | Readers take no lock and may hold a value for seconds. They would need epochs, and rows would need a number for their order |
| Rewrite a few pages at a time | Every later row's number moves, so each step needs a new index. That is half of a narrow table |
| Split a table by key into small stores | The order of writing is lost, and a block of lookups is no longer searched together |

**Measured.** Three nodes of 400 MiB loaded such a table to its limit, 560,000 rows. One was paused for 50 s, rows were updated every 2 s, and all were then restarted. This is one run of each, side by side on a busy machine.

| | Most heap in use after a collection, on one node | Full collections of a node, before and after the restart |
|---|---|---|
| 0.5.0 | 384 MiB | 6 to 61 |
| Pages | 215 MiB | 0, apart from the one that measured it |

No node of 0.5.0 exited in that run, or in two others, so the exits themselves were not repeated. They had been seen with a load beside the table.

**Cost.** A lookup reads one more pointer for each column, and a map while its table is being packed. That was not timed. Old rows are freed about 8 s later. The index is still one array, which a narrow table holds twice for a moment.

**Tests.** `FullHeapTest.aTableFreesItsOldRowsWithNoRoomForASecondCopy` leaves 50 MiB beside 90 MB of live rows. `TableTest` reads every earlier value after growth and packing.
