# Stated progress

**Problem.** A connector that restarts, or whose partition pauses, looks just like one with nothing to send. `kafka in` down for 8 s left 10 windows
short and unmarked on a watermark that follows the clock. Only the source knows, so it says so with `Sent-Through`.

| Choice | Why | Rejected |
|---|---|---|
| The statement is a `Condition`, judged with its request | It then takes effect in the same tick as its rows, and not at all if its move is refused. So a copy of a connector that has lost its place states nothing | A submission of its own, which could overtake the rows |
| With a move it belongs to the position's source | A connector has a new producer id at each start. Under its old id it would stay awaited for 60 s, so each restart would hold for 20 s and mark for 40 | A fixed id, whose sequence numbers would clash |
| The clock is held in the tick that would pass T | The sequencer sees both numbers before the tick judges any row, so no margin is needed | A sign at two thirds of the delay, which holds a source that is still on time |
| A source's hold ends at the first whole second in which no source is behind | Its statement says that its rows have landed. With the 2.5 s that retries get, the holds of a source that uploaded every 2.5 to 10 s under a delay of 2 s ran into each other. After 20 s it was marked for good, and 37 to 155 of its 270 rows were late | A clock that trails the source, which a hold cannot express. So a source that is never within the delay is still marked |
| `end` also ends the wait for a steady producer | It was otherwise awaited for 15 s after a stall, which took a restart of 5 s past the bound, and marked 26 whole windows | |
| A repeat begins and ends nothing | A stray copy from before `end` would bring the source back for a minute | |
| T is cut to `max_ahead` | The highest T is kept, so one from a wrong clock would switch the wait off for good | Refusing it, which would stop a right source whenever the cluster's time lags |
| Silence is timed by `SilenceClock` | By the log's time, a shutdown of a minute would give up every source in the first tick after it | Not counting stalls at all, by which an overload would keep a dead source for ever |

A tick costs one look at each stream that has such sources, and nothing if there are none. `StatedProgressTest` covers it.
