# H41: some waits of the watermark could still stop a query

**Found by** a model testing [H40's fix](h40-hold-stops-queries.md).

**How it showed.** A source that states its progress fell silent, on a watermark that follows the data. An alarm that had taken 4% of the room was stopped for good within 35 s.

**Cause.** Such a watermark waits for the source for up to a minute, while others go on sending. That was no hold, so `HoldMemory` had nothing to cut.
Likewise, the backlog of a long stall could land faster than the leader could cut its hold. [More room](h40-hold-stops-queries.md#a-backlog) had only moved that bound.

**Fix,** from level 9.

1. `WatermarkWaits` gives the leader both kinds of wait. The sequencer's own state has the sources, so the view needs nothing new. A cut gives up the sources that are nearer to the slowest than to the data, as a minute's silence would.
   So a group that fell silent together goes at once, and a healthy source stays.
2. `BacklogPace` counts the rows that no report covers yet, and allows a stream only as many as its large folds have room for. Each proposal names the offset, and the sequencer refuses later batches with 429.
   A row's cost is measured in the wait itself. Until then it is the fold's size over the rows of one delay, and at most 256 bytes.

| Also considered | Against it |
|---|---|
| Only cut sooner | A hold ends at a whole second, and a backlog lands within one |
| Refuse at the entry nodes, by a flag in the view | The rows that are already on their way would be bounded only by credit, which is 1% of the heap for each node, and more as state |
| Refuse for as long as there is no room | The awaited source would be refused too. A fork that is a minute behind would keep every other query from its rows. So a refusal of 3 s ends the wait |
| A fixed cost for each row | At 256 bytes and 10 million rows a second, 600 MB would last a quarter of a second, so every hold would refuse records. That figure was worked out and not measured |
| Pace a stream whenever its data is ahead of a source | A replay always is, and a late fork would then have its sources given up for nothing. Only a watermark that stands still is paced |
| Let the fork go on without the rows, as after a loss | It voids checkpoints and holds alarms back, for rows that the log has |

**A wrong guess.** At first a source was taken to be silent only after 2 s, as in `status`. On real nodes, an alarm at 57% of its limit was then stopped 2.9 s after the last statement. Rows now count from that statement, and are refused from a second after it.

**A hole that a change of timing showed.** The refusals ended with the wait, in the middle of a second. That second's step took the waiting retries before it closed the freed windows, and an alarm that had fitted was stopped.
They now last through the next second, unless a report shows room before that. To the end of the same second was too short: the refusals began a hold, which ended at a whole second, and the alarm was stopped there.

**Tests.** `HeldStateTest`.

**Cost.** A stream with a large query on measured time may get 429 for up to 4 s in a wait. The estimate can be too low if a backlog's rows cost far more than usual ones, and one request is taken or refused whole. A fifth of the room is kept back for both.
