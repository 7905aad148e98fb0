# Meter arithmetic

## The problem

A register's increase, a time-weighted mean, `LAG` and sessions all need a key's records in order of measured time. Folds see them in any order and on any node, and every aggregate so far could be merged without order.
Stored plans go by position too, so `Aggregate` and `Timing` could not gain a field.

## Order

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Keep each window's `(stamp, value)` pairs, as percentiles keep values | The least code, and it splits by key. But it cannot see the step into the window. With readings every 15 minutes an hour's energy comes out a quarter short, and looks right |
| The same, over a window that reaches back | Each record is kept twice, and a meter that was silent for longer still loses its step |
| Keep the previous values in the derived stream's writer | It has no checkpoint, so a takeover would read back without bound |
| **A subquery that gives the records in order, through the alarms' machinery** | A further layer, one core for each, and a derived stream for each different filter |

A window on measured time whose first key is the stamp already sorts records, waits for the watermark, and is charged to the memory account. Alarms already read such windows, keep state for each key in the checkpoint, and have
timers. So `Lags` and `Sessions` implement `Alarm`, and only add columns. The rest of the query reads them as any reader of results does, which is why every aggregate works over sessions. The price there is that an open session
keeps its records, and not its totals.

A fold has no column for a record's offset, so equal records are one group with a count, and records with one stamp go by their values.

`INCREASE` and `TIME_WEIGHTED_AVG` are written in terms of `LAG` by the planner. The mean sums whole steps, and then takes off the part of the first that lies before the window. That lets hopping windows share the sum.

## The cheap ones

- `MAX_BY(x, y)` is `FIRST_VALUE` with `y` in place of the stamp. It needs no new state, and ties go by offset.
- Repeats of a reading share its stamp, so they meet in any window on it. `DISTINCT` is a plain `GROUP BY`, and remembers nothing between windows.
- `CUMULATE` is only a grid: its windows share a start, so they share one pane. The window operator did not change.
- Months and `CUMULATE` are two bits above the offset in `Timing`.

A day in a zone begins at the first instant that shows midnight. That rule would make a repeated hour one window of two hours, so shorter windows end at every instant that shows an edge.

## Each key's latest row

| Option | Verdict |
|---|---|
| `LAST_VALUE` over a `HOP` or `CUMULATE` | It holds for a bounded time, and writes every key in every window: 2M rows a slide to answer one question |
| A derived stream that is a table's changes | Every node keeps every table, so each reading would be applied on all 300. Dropped on paper |
| An alarm that gives a row for each change | Subscribers and readers would need nothing new, but it stores every reading a second time. Dropped on paper |
| **State beside the alarms', with no results** | Built, as `DISTINCT ON`. Checkpoints, forks, the memory account and the fresh read of what is raised all served as they were |

Rows are written over in place, so that 2M readings a second make no garbage. A full scan goes in pages, by a hash of the key, where
one reply of 60 MB from each of many sessions could have filled a heap. The price is that a scan is no snapshot, so each row has its `as_of`.
At first each page's keys had a map of their own, which made a scan of 2M keys take 0.4 s. But 256 maps for each of 10,000 small queries were more than their rows, so now each page passes over one map.

## A period as a key

Three of Nexmark's queries, and most people who know PostgreSQL, write `GROUP BY DATE_TRUNC('day', ts)` with no window. The planner finds the `TUMBLE` that the key stands for, and leaves the key among the others, so its value
is the function's own. `INCREASE` is refused there: it looks back within its group, and would have lost the step into each period without a word.
