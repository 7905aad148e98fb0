# A lost table stopped every stream

**Found by** a model reading the code for failures that spread.

**How it showed.** With every copy of one table gone, one record for a stream that was joined to it stopped all results of its lanes. A moment later every stream's records got 429, until the table was dropped and the loss accepted.
The manual said that only the joined streams' results stop. A table that no heap has room for would do the same.

**Cause.** A founding shard closes an epoch once all its batches are folded, and a batch waited for every table that any query had ever joined to its stream. A shard with an alarm that expects the table's keys read no tick at all.

**Fix.** A table is stuck once a node has tried in vain for 10 s to get further with it. If a founding shard is then over 2 s behind, `TableReaders` asks for its queries that read the table to be split off.
A stuck table is waited for only by the shards that still have such a query. The forks go on if a copy turns up. No message or stored value is new, so this holds at level 7 too.

**That was not enough under load.** A model testing the fix kept records flowing, and every stream was again refused for good. Founding shards save at different times, so one had to fold records again that another's join had passed before it left.
A rerun serves a whole lane, and so still wanted the table. Such a batch is now rerun for each shard by itself (`TablesTest.theOthersGoOnEvenIfRecordsWereBeingJoined`).

**Tests.** `TablesTest.aLostTableHoldsUpOnlyTheQueriesThatReadIt` and `andThoseGoOnIfACopyTurnsUp`. Both failed before.

**Cost.** All streams still wait for those 10 s. An alarm that was split off stays in its fork for good. The table still holds the log's cut, since its later changes may yet be needed.

## If every replica died just before a checkpoint

A model reading the fix found this. A split is dated at its shard's floor, which rises before a checkpoint is written. If no replica lived to write it, the shard still had to join the records up to there, and all its queries waited.
`TablesTest.orIfEveryReplicaDiedJustBeforeACheckpoint` cuts the power in that instant, and failed.

From level 8, such a replica asks for the floor to be lowered to where it stands, once those that are up have said that they have nothing later. It writes no checkpoint until it has the answer, so the fork has one to start from.
The shard's reach takes the old floor's place, so no stop is dated before a window that was given. A replica that does have a later checkpoint raises the floor again, as it always did.
Readers are now split off only by a replica that has reached its floor. At level 7 the shard still waits until the table is given up, or the upgrade is finalized.
