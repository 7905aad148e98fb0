# Measured time

## The problem

Everything after the fold assumed one clock. Panes arrive in order, results are stored by window end, and a feed is a span of window
ends. A window on a measured stamp breaks all three: rows come in any order, and a replay closes a year of windows in one tick.

## One window operator

Only the design below was built. A second operator with panes in a tree was considered and dropped on paper, since it would have had
to repeat sliding, limits, ranking and alarms.

The fold adds a pane's end to the keys. Panes wait until the watermark passes them, and then go in order to an ordinary shard whose time
is the watermark. Alarms on windows were written at the same time, and needed only a start for `partial` and a cursor to work there.

The price is that a query sees rows by when they were accepted, so queries that started apart cannot share waiting panes.

## Which lane

A watermark on the data can move at any tick, so it first went in the lane whose epoch is a tick. With 10,000 queries and 1M records a
second, each entry of a partial then held about two rows.

| Data watermark, `TimeBenchmark data` | Fold | Shards | Total, ns a record |
|---|---|---|---|
| An epoch for each tick | 199 | 375 | 574 |
| Epochs of 200 ms | 70 | 74 | 144 |

The wrong guess was that a window must be stored at an epoch's end, which would have put some after their query's `ends_at`. It can keep
the time of the tick that closed it, and merely be handed over with the epoch. Results wait up to 200 ms for that.

Sorting every request's stamps cost 54 ns a row at the entry. Most requests span less than the longest jump and need no sort: 14 ns.

## Wrong clocks

The sequencer sees no rows, so each request brings its largest runs of stamps and the median of its tail.

| Rule considered | Why not alone |
|---|---|
| The newest stamp | One row makes all others late |
| Never past the log's clock | Right for live data, and kept. A row of 2020 in a replay of 2007 is still in the past |
| Move at most a step for each request | Each wrong row still costs a step of right rows |
| Refuse rows beyond a step | A real hole in the history stops the stream for good |
| Believe a jump after some quiet seconds | Takes silence for evidence |

So a long jump moves nothing until 100 rows in a row have made it. The day and the 100 are judgements, not measurements. A clock that is
less than a day off still gets through in a replay.

Only the entry node can count late rows, and only the tick knows the watermark. So the producer table keeps the watermark with each
number, and a repeat on any node counts the same rows again.

## Cursors

Results stay ordered by the log's time, so storage, repair and feeds did not change. A window that is not where its end says carries a
note in front of its rows; the same note holds the gap mark and a 23-hour day's start. A trail of the watermark, thinned as it ages, turns a
cursor into a place to read from.

`progress` must be the lowest clock of a subscription, or its promise breaks. Alone it would make a live query in the same subscription
look stale, and resume it from 2007. Hence `log_progress` and `after`.

## Zones

Refusing nodes with other zone data would make every Java upgrade an outage. The plan carries the zone's rules instead. A test rebuilds
every zone from its plan, and checks the days around each shift from 1970 to 2044 against `java.time`.

## The storm

`EngineBenchmark storm-10M` ran in four pairs, side by side, before and after measured time. The box had a load average of 50 to 80.

| | ns a record | Best second | User CPU of the four runs, s |
|---|---|---|---|
| Before | 113, 99, 97, 140 | 81, 74, 78, 73 | 213.8 |
| After | 140, 109, 98, 116 | 79, 77, 67, 91 | 215.7 |

The means are 3% apart and the CPU time 1%, which is far less than the runs differ among themselves.

## Checks

`MeasuredSimulationTest` runs both watermarks under the simulator's faults against a serial run, with subscribers that mix the clocks and
keep moving. On three real nodes, 10,000 daily queries in Paris time over 15,922 household readings gave 110,000 windows in 6.2 s; every
tenth query was compared with Python's `zoneinfo` and `math.fsum`, and none differed.

Adding gaps to ticks led seed 20 of the main simulation to an older fault: a cursor past the end of a query that expired during the
subscription got a 410.

## Corners

- In a replay, belief starts with the first request's largest run of stamps within `max_jump` of each other, and a longer jump is judged by the median of each request's last 100 rows. Two wrong
  clocks therefore move the watermark: one that is off by less than `max_jump`, and one that sends 100 rows with no right request between. Later rows are then late, and every reply says so.
- Queries on measured time share window state only if one request created them, and never rejoin once they are split off. On the data, groups reach the shards every 200 ms.
- A cursor that equals an old query's data watermark at the new one's start begins with the new one, and gets no `ends_at` line.
