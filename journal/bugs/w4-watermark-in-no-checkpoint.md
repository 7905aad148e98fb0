# W4: the watermark was in no checkpoint

It was on the first list of known bugs.

**How it showed.** After a restart, `CLEAR ALARM` gave `at` = 9223372036854775807 on one replica and a sane time on the others. A silence alarm that had been
shortened raised at once, and a restart took that raise back.

**Cause.** `WatermarkMoves` kept only future moves of a watermark that follows the data, on the argument that past ones have run their timers. Orders broke the
argument, since they act between two moves. There were three ways to lack the watermark:

- a restore, or a new fork;
- an alarm that was created after the last move, in a shard that had no other on the stream;
- hearing of the next move early, which forgot the last one. No restart is needed for this one.

**Fix.** Every shard of alerts notes every move, never forgets the last, and saves it. Checkpoints of 0.2.0 lack it, so the sequencer states each watermark again as the
third edition begins. A watermark that has never moved reads 0.

The view's `WatermarkTrail` could not serve, since it thins out old moves.

**Tests.** `MeasuredAlarmTest`, and the replicas' comparison in `MeasuredSimulationTest`.

**Cost.** 17 bytes in such a checkpoint for each stream whose watermark follows its data.
