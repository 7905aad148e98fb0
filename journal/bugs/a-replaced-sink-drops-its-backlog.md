# A sink that was given another pattern dropped what it had yet to send

**How it showed.** The manual said so. With the sink paused or its receiver down, a key raised and cleared. `CREATE OR REPLACE SINK` then widened the pattern, and that raise paged nobody.
The same held for a change of format, and for the natural move from a sink of one alarm to a pattern that covers it.

**Cause.** Any definition with another query, pattern or format was a new sink, placed at the present.

| Option | Verdict |
|---|---|
| Refuse while the sink has a backlog | The log knows a sink's place only every 10 s, so it cannot tell. A receiver that is gone for good would also block the repair |
| Send a `lost` notice | The results are still stored, so the loss is needless |
| Give each newly matched alarm a cursor at the present | It costs 300 bytes an alarm on every node, in one tick, and 40,000 may be added |
| Begin a new sink, and list the kept names as behind | It forgets the alarms that were dropped with a raise unsent, and the notices from before the change |
| Keep the sink, and remember its earlier patterns | Chosen |

**Fix.** `SinkSuccession` carries over each name that both definitions follow. A name is followed since the last earlier pattern that left it out, which stands in for the sink's creation. That costs one entry for each change, and none for an alarm.
The view works this out as it applies the definition, since one request may replace a sink twice. A name that is no longer followed is as if its sink were dropped, and the reply names it.

**A wrong guess.** The first version dated the change by the view's own time. The leader's view has the new tick's time by then, and the others' have the last one's. So the leader refused every move, and the sink sent nothing.

**Left.** The posts of one alarm and of a pattern have different keys, so the one post in doubt at such a change can arrive twice. The key of the first is 0.5.0's, and the second needs the alarm's name to be unique.

**Test.** `ReplacedSinksTest`. All of its 16 cases failed before.
