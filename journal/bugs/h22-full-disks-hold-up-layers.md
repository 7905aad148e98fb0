# H22: nearly full disks held up every query and alarm over another query

**Found by** a model that checked the promises, on three real nodes.

**How it showed.** With 60 MiB free, a query gave its window, but its reader gave nothing and an alarm over it did not raise. Once there was room, the raise came and was right.

**Cause.** `Deriver` sends its pieces and its beats like a client's records, so `Intake` and `BatchStore` refused them at the level for records. Results have room for longer.

**Fix.** A derived stream's batch counts as results. One of over 64 kB gives way a little sooner, at 5/16 of the reserve, since a backfill's would otherwise take at once the room that all results share.
A holder tells by the batch's stream, so no message is new.

**Test.** `LayersOnFullDisksTest`.

**Cost.** Layers now use up the reserve too, so results reach their own level sooner.

## `status` blamed the other nodes

The same model saw "no node that answers has them" for up to a second after a full disk got room. The time without progress had been spent waiting for the disk, and nobody had been asked.
`Repairs` now names the disk until it asks again, and counts from then (`RepairTest.aDiskThatGetsRoomAgainDoesNotBlameTheOtherNodes`).
