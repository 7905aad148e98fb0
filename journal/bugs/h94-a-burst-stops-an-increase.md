# H94: rows that land at once can stop a query that cannot be split

A model found it by testing [H41's fix](h41-waits-that-are-not-cut.md) on other kinds of query.

**How it shows.** A node of 256 MiB ran an `INCREASE` for 50,000 meters, on a watermark that follows the data. `ingest` then sent a minute of their readings, 3 million rows, and the query stopped with "one step of it takes 27549308 bytes or more".
Release 0.5.0 gave the same figure. In the simulator the backlog of a 25 s stall does it too, and a burst also stops a grouped query with `ORDER BY`. The same stall on a watermark that follows arrival stopped neither, and a plain grouped query outlived all of these.

**Cause,** by reading. The rows of many windows land within one epoch, and these plans are not split by key. `BacklogPace` refuses rows only while a watermark stands still, and here it moves with them.

**Fix.** `BacklogPace` also bounds the rows of each second, on a stream whose watermark follows its data and that has a large query which cannot be split. The bound is the room that the step has left, over what a row costs.
That cost is learnt only while the watermark keeps to the clock's pace: in a replay the rows are gone by the next report, so they would seem ever cheaper. With no such time it is taken as 256 bytes.
The bound is never under twice the stream's usual second, so a steady stream is not refused, and can double every few seconds.

| Also considered | Against it |
|---|---|
| Split an `INCREASE` by key | Its rows are in order of time, so slices cannot be laid end to end. Nor would it help `ORDER BY` or an alarm |
| Pace only once the watermark races | A stall's whole backlog can land in the first tick |
| Pace by the plan, before any report | A filter may make nearly all rows free. At 256 bytes each, a heap of 1 GiB would cap every such stream at some 300,000 rows a second |

**A query that is not yet large** had no bound, so a file that was its first input still stopped it. So did a file of a few meters, whose state is small again at each report. `SlowStart` now bounds those streams.
It answers the objection to pacing by the plan with evidence that the leader has anyway: a founding shard sheds a query long before its step could stop it, so a second that passed there allows eight times as many rows.
A stream may also always send twice its data's own pace. The first design asked whether the watermark kept to the clock instead. A refusal holds the watermark, so a steady stream could then have been refused for good.

Its first tests passed without it, since their requests were too small to outrun a step. With larger ones, two failed with it too. It gave way to `BacklogPace` at the first report, and that took a replay which was
being held back for live data, and allowed it twice as much again. It now gives way only to a measured bound, and only once it has held nothing back for 3 s.

To work a step in parts would need no refusals, and was the first plan. But an epoch's partials are combined across batches and say nothing of their order, so a fork would have to fold the log again for each span of stamps, or keep waiting panes on disk.
Neither was built. One request that is too large by itself is [refused](one-request-stops-a-query.md).

**Cost.** Such a stream's replays are slower, and each of its ticks has one more decision. The fix was shown only in the simulator.

**Tests.** `HeldStateTest.norDoesOneStopAnIncrease`. The one after it, and `SlowStartTest`.
