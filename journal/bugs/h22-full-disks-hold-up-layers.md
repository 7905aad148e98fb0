# H22: nearly full disks hold up every query and alarm over another query

**Open.** A model that checked the promises found it, on three real nodes. With 60 MiB free, a query gave its window, but its reader gave nothing and an alarm over it did not raise. Once there was room, the raise came and was right.

**Cause,** by reading. `Deriver` sends its pieces and its beats like a client's records, so `Intake` and `BatchStore` refuse them at the level for records. Results have room for longer.

**Not tried yet.** Derived streams' batches should have the room that results have, in `Intake`, `BatchStore` and `Copier`.

**Test.** `LayersOnFullDisksTest`, which is marked.
