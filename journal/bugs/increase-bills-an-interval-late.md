# INCREASE billed each interval one window late

**How it showed.** Registers of 5000, 5100 and 5900 at 10:00, 10:15 and 10:30 gave 100 for 10:15 to 10:30, in which 800 was used. Interval meters are read on the boundary, so this was the usual case.

**Cause.** A step counted in the window of its later reading, and a reading at 10:30 is in the window that starts then.

**Fix.** The window that ends at E must see the readings at E, so it cannot close until the watermark is past E.

- The sequence's own windows end 1 ms after each multiple of 200 ms, and its derived stream reads them as ending 1 ms earlier (`Timing.trailing`). So the readers' windows, cursors and
  joins are on the usual grid, and only their clock trails. `RootClocks` has that too, or a `DROP` at a watermark of exactly E would wait for a window that has not closed.
- A reading at such an instant becomes two rows. Its steps go in the line that ends there, and the record waits in `HeldRows` for the next. Other aggregates skip the steps' rows (`RecordRows`).
- Keys and conditions on the time had the same fault: the step to 17:00 was billed at the evening's tariff. For a step's own row they are evaluated 1 ms earlier.

The rule is in the plan (`CheckedSteps`), so stored queries give what they gave, and no edition is needed.

| Dropped | Why |
|---|---|
| Close the whole query's windows on the right | `COUNT` and `MAX` would change when `INCREASE` was added beside them, against the contract's `[start, end)` |
| Keep the grid, and give each line when the next closes | A window would wait 200 ms, and a replay that ends just after it would never close it |
| Split only at the reader's own edges | It saves rows, but the subquery would depend on the reader's window. Queries could not share it, and a replacement could not change the window |
| Interpolate a step across the edge | That is an estimate, and the window would wait for a reading that may never come |

**Test.** `BoundaryReadingsTest` and `RunRegistersTest`. The promise check's serial run has the rule too. `MetersTest` now reads 1 ms after each minute, which keeps its steps in the windows that they were in.

## A condition that picks instants

Judging a step 1 ms early broke `WHERE ts % 900000 = 0`: every reading passed, no step did, and each window was NULL with no mark. A tariff from 17:00 gives the same pattern
for a meter that is silent from one evening to the next. So a step whose two readings pass now counts, with the mark. With no mark, such a step would count under both tariffs in silence.

## E80: over results

There a reading's time is its `window_end`, since the stamp is gone.

| Input | Choice | Why |
|---|---|---|
| `SELECT DISTINCT` or `LAG` with no window | Refused | Its user wrote no window, and so does not expect one. A mark would come a window too late for the first short one |
| An aggregate of a window, such as `MAX` | Refused on measured time, unless it is written `INCREASE(x ORDER BY window_end)` | Nothing tells a reading on the boundary from a later one. Windows on `accepted_at` never had a reading's time, so they are taken as before |

The second is what its SQL says. `MAX` for 10:15 to 10:30 is a row of 10:30, and `INCREASE` gives that row's value less the one before, as `v - LAG(v)` would in any database.
The reading's time was dropped by the query below, in a window that its user wrote. It stayed open for a while, since each of these ways to close it failed:

| Way | Why not |
|---|---|
| Refuse `INCREASE` over every windowed result | The rise of a value that exists only per window, such as each minute's `AVG` of a noisy register, cannot be taken from the stream. It would have no rewrite |
| Refuse it only over `MAX`, `MIN` and the like | `MAX` is also how a user drops a register's dips, or picks one of two gateways' readings. And `AVG` or `SUM` of one reading a window is just as late, so the kind would stay open |
| Mark every such window | Ordinary data would be marked all the time, and real marks would be lost among them |
| Mark only where a reading lay on a boundary | The query below would have to carry that for each key and window, though it may be older than its reader and serve others. Interval meters would still mark every window |

The first lacked only a rewrite, and `ORDER BY window_end` is one. It has the plan that the bare call had, and says in the query which time each value is given, as `LAG` must. A user who
wants interval energy meets the refusal, which names `INCREASE` on the stream first. Stored queries keep their plans. `OwnTime.OF_WINDOWS` carries the fact up through layers, unions and joins.
