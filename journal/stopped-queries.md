# A query's stop is in the log

## The problem

A query that passed a limit stopped in its shard, and only its subscribers heard. With 1,000,001 meters in one window, `status`, `SHOW QUERIES`, the
metrics, the console and the log all looked healthy. `CREATE OR REPLACE` with the same text was taken for a repeat. Folds went on grouping its rows.

## Options

| Option | Verdict |
|---|---|
| Build `status` from the stops in the nodes' reports | Only the leader has reports, and the sequencer may not read them, so it could not restart the query |
| Let the leader drop the query | The name and text would go, and subscribers would get `ends_at`, which says that all windows were sent |
| A field in `QueryInfo` | It is stored by position in every old log |
| **A change of its own, `QueryStopped`, kept beside the catalog's queries** | Chosen |

The shard still stops by itself, at the same window on every replica, and reports that. The leader then decides `StopQuery`. Stops in an older
release's checkpoints are reported like new ones, so they need no conversion.

The change has two times: the stop, and its tick. Folds and shards treat the tick's time just as they do a drop, which every replay already agrees
on. The stop is moved back to just after the tick if it is later, as when a window of an hour is too large after a minute. So a leader that wants
to stop a query for a reason of its own decides `StopQuery` with a time in the future, and nothing else is needed.

## Restarting

A replacement normally waits as an understudy until its first window is whole. For a dead daily query that is up to a day of nothing, to avoid a
partial window that is marked anyway. So replacing a stopped query drops and creates it in one tick. That also restarts an alarm, whose keys are gone.

## Relatives that turned up

- A shard forgot a stop when it freed the query. If one advance passed both the stop and a `DROP`, the subscriber got `ends_at` with a window
  withheld. A stop now outlives its query until the next checkpoint, by when the result store has it.
- A move that was under way revived the query in another shard. The stop now calls the move off, or passes to the heir.
- A replacement that stopped while it waited took over from a healthy query.
- The console noticed a replacement only by a change of columns. Asking `SHOW QUERIES` every 2 s would sort the whole catalog on a node's loop for
  each open page, so it asks when the overview's `query_version` changes, and shows only what follows `results_after`.
