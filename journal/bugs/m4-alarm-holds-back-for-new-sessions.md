# M4: an alarm holds back for the first gap of new sessions

**Found by** a model testing the fix of [how marks pass through operators](a3-marks-stop-at-operators.md), which caused it.

**How it shows.** An alarm on too low a count reads a union of a new `SESSION` and a plain window. A key of the plain branch falls silent within one gap of the start, and is not raised until that gap is over. Release 0.4.0 raised it.

**Cause.** The sessions that earlier rows began are missing, so those windows are marked. A mark says nothing of keys, and an alarm holds back where missing rows could explain its verdict.

**Fix.** The start is no longer a mark in the derived stream. The log records how long it is in doubt, in `StartDoubted`, and delivery marks the windows that start before then, for users only. So in that gap alarms judge as in 0.4.0, and their changes are marked.
A real gap in that time still holds them back. The engine marks only the steps, sessions, matches and holds that carry the doubt past its end.

The same mistake was in the `lost` lines that a `SESSION` gave for one gap after a marked input. They are now [one notice](m3-marked-window-hides-a-match.md).

An earlier attempt only made the alarm give `lost` lines while it held back. A third kind of mark in results would have changed stored windows, the log and every operator.

**The second gap.** A model testing this fix showed that a busy new `SESSION` holds the alarm back in its second gap, with `lost` lines. Release 0.4.0 misses that outage too, and has no line. A session that began in the first gap is marked by the engine,
and the layers above take that for a real gap. If the stream had no record before the query, no session can lack a row, and none is now marked for its start. Sessions that were created before level 8 keep their marks.

**Still open** on a stream that has had records, where such a session may really be short.

| Option | Why not |
|---|---|
| Lengthen `StartDoubted` to two gaps, and leave to it the sessions that end by then | It landed, and the alarm raised. But a tester showed that a short session which `HAVING` leaves out then had no `lost` line. A missing warning is worse, so it was undone. Nor did it help with longer sessions |
| Keep the marks, and let no alarm hold back in those two gaps | A real stall would then raise false alarms |
| A third kind of mark, with `lost` lines and no holding back | This is the real fix. It must pass through results, pieces of derived streams, checkpoints and every operator, and has not been built |

**Cost.** An alarm on too few sessions may raise in their first gap, with the mark. An empty window there has no line, like an empty partial one.

**Tests.** `WhereFeaturesMeetTest.anAlarmDoesNotHoldBackForNewSessionsBesideItsKeys` and the one after it, and the first three of `OwnStartMarksTest`. The second of those is expected to fail.

**Fixed in 0.6.0** by that third kind: [a weak mark](../weak-marks.md). The second test now passes.
