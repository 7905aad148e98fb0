# A view that is restored from a snapshot joins spells that the ticks had kept

**Found by** the simulator's comparison of each voter's state with a replay, at seed 3000004, and traced by a model working on alarms.

**How it showed.** A derived stream had five marked spells in the live voter, and one that spanned them all in a copy that had been restored.

**Cause.** A stream keeps 256 holds or marks, and more while the cut is behind them. The surplus is joined when the next one comes. A snapshot is restored by applying its spells as changes, under the cut of the snapshot, which is later.
So the restored view joined them at once. Joined spells lie before the cut, so no shard's results could differ, but a backfill or a slow subscriber could be answered differently by two nodes.

**Fix.** Nothing is joined or forgotten while a snapshot is restored. The landings of delays had the same shape.

**Test.** `SpellsTest`. The seed passes with this change alone.
