# M4: an alarm holds back for the first gap of new sessions

**Found by** a model testing the fix of [how marks pass through operators](a3-marks-stop-at-operators.md), which caused it.

**How it shows.** An alarm on too low a count reads a union of a new `SESSION` and a plain window. A key of the plain branch falls silent within one gap of the start, and is not raised until that gap is over. Release 0.4.0 raised it.

**Cause.** The sessions that earlier rows began are missing, so those windows are marked. A mark says nothing of keys, and an alarm holds back where missing rows could explain its verdict.

**Fix.** The start is no longer a mark in the derived stream. The log records how long it is in doubt, in `StartDoubted`, and delivery marks the windows that start before then, for users only. So in that gap alarms judge as in 0.4.0, and their changes are marked.
A real gap in that time still holds them back. The engine marks only the steps, sessions, matches and holds that carry the doubt past its end.

The same mistake was in the `lost` lines that a `SESSION` gave for one gap after a marked input. They are now [one notice](m3-marked-window-hides-a-match.md).

An earlier attempt only made the alarm give `lost` lines while it held back. A third kind of mark in results would have changed stored windows, the log and every operator.

**The second gap.** A model testing this fix showed that a busy new `SESSION` held the alarm back in its second gap, with `lost` lines. Release 0.4.0 misses that outage too, and has no line. A session that began in the first gap was marked by the engine,
and the layers above took that for a real gap. `StartDoubted` now lasts two gaps, and the engine leaves to it the sessions that end by then. If the stream had no record before the query, no session is marked for its start, since none can lack a row.
Sessions that were created before level 8 keep their marks.

**Still open.** On a stream that has had records, a session that began in the first gap and outlasts the second may really be short. Its window has an ordinary mark, in which the alarm holds back for every key, with a `lost` line.
Keeping `StartDoubted` open until the last such session ends would mark every window for good if one key never rests. What is left is the third kind of mark, through results, pieces of derived streams, checkpoints and every operator. It was designed, and not built.

**Cost.** An alarm on too few sessions may raise in their first two gaps, with the mark. An empty window there has no line, like an empty partial one. That now includes one whose short session a condition left out, so `DoubtPropertyTest` excuses two gaps where it excused one.

**Tests.** `WhereFeaturesMeetTest.anAlarmDoesNotHoldBackForNewSessionsBesideItsKeys` and the one after it, and the first three of `OwnStartMarksTest`. The second of those is expected to fail.
