# H42: a table that nearly fills its share can run a node out of heap (open)

**Found by** a model testing [C50's fix](c50-restart-on-a-far-smaller-heap.md#tables).

**How it showed.** Three nodes of 400 MiB had a table at 94% of its share, and one row was updated every 2 s. Nodes ran out of heap and tried again. In two runs of three, one was left not ready, with "no room in its heap for table".
On 0.4.0 a node exited instead, in its one run.

**Cause,** by reading. A node that falls behind the log's cut fetches another's copy while it still holds its own, and a rebuild likewise holds two. That is over half of the heap, in large arrays.

**Why it is open.** No fix has been tried. A stale copy could be let go before the other is read, and read again from disk if no peer has one.
That is safe only once the other is whole on this disk, since the stale one may be ahead of its own file. It would not cover a rebuild, whose readers keep the old store.

**Test.** `TablesTest.andNeverHoldsBothCopies` shows the two copies. The simulator has no collector, so it cannot show the failure itself.
