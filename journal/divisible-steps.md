# A step on measured time is divisible

## The problem

An epoch of the log was one step: all its partials were merged, and then the watermark moved. On measured time an epoch may hold days, so all those panes waited at once, though the
watermark was about to pass them. A query that cannot be split by key was stopped. Four mechanisms guessed whether a step would fit, and kept rows out of the log if not.

| Guess | What it did wrong |
|---|---|
| The trial of a large request, with its 413 | It held up its whole node (Y5), skipped watermarks on the clock (Y4), and ended `kafka in` (Y6) |
| The slow start | It knew only the queries that existed, so a backfill was stopped (Y6) |
| The pace of backlogs | Its bound kept itself in force (Y3), and it took each request whole (Y4) |
| The pieces of `ingest` | They only answer the 413 |

## Options

| Option | Verdict |
|---|---|
| Mend each guess | Each mend so far has brought the next bug. No guess helps a backfill, whose rows are in the log already |
| Cut requests or epochs in the sequencer, with a move of the watermark after each piece | It changes which rows are late, and a request is all or nothing. Old logs would stay indivisible |
| Reruns that name a span of stamps | The folding stays spread over the holders. But coverage needs a new rule, each span is a round trip for each batch, and replicas must agree on the spans to share a run |
| Spill waiting panes to disk | The partial of one batch would still have to exist whole, and checkpoints would have to carry the files |
| Each replica reads the epoch from the log by itself, in spans | Built. Nothing is agreed, stored or covered, so it is one replica's private way to the same results. It costs a fold on each replica, on one thread |

When to use parts was a second choice. A bound worked out from the plan would send a ranking over a fast stream to one thread for good, where many nodes fold it today. So parts begin only
where 0.6.0 would have stopped the query or refused rows, and a step that fits takes the same way as before.

## What is built

**In the engine** (`engine.parts`). A survey cuts each batch into sections of about 2,048 rows, notes each one's least and greatest stamp, and samples one row in 256. A `Part` selects rows by stamp, and leaves
their offsets alone, so ties keep their order. `UnreadRows` picks a span from the sample, folds and merges it a section at a time, and calls `WindowShard.closeBelow`. That is the ordinary advance, made resumable:
it stops before the first pane that an unread row could belong to. Lateness is judged by the watermark that the tick logged, as ever. The size of a span follows what the last one really added to the state,
and one that passes its budget is cut short there and then. So nothing assumes what a row costs.

**In a fork** (`shards.StepParts`). It fetches runs of 100,000 rows, and holds one at a time. An epoch goes in parts if:

- a folder finds one batch too large for a partial, and answers a rerun with `TOO_LARGE`;
- a whole step passed its last limit, so that the run began again from its checkpoint. A replay has that limit too, since the replica that gave the windows may have used parts;
- that happened in the last minute of the log, to an epoch with at most twice its rows;
- or the watermark stands still and the node's room is crowded.

An alarm on records takes parts too, as [Y4](bugs/0.7.0-y4-one-request-stops-a-query.md) tells.

**While a watermark waits** (`shards.Deferral`), parts alone free nothing. So a fork with over half its limit leaves the rest in the log, across epochs, and reads it when the watermark gets there. Late rows are
always read in their own epoch, since their notices are dated by it. No checkpoint is taken meanwhile, so no format changed. After 10 s it reads all that fits in seven eighths of its limit. If rows are still unread after 25 s, it has the leader end the wait (`RowsOverdue`), and 15 s later it reads
everything. Only what does not fit then stops the query. This replaces the refusals in a hold. The cut of a hold by its growth, with its marks, stays.

All of it is behind `Level10.STEPS_ARE_DIVISIBLE`, since a replica of 0.6.0 could not follow a step that another had taken in parts.

## What was deleted

At level 10 nothing is tried, paced or refused for a step. `StepRoom`, `StepTrial`, `SlowStart`, `BacklogPace` and `Pieces` of `ingest` run only until an upgrade from 0.6.0 is finalized, and there they keep Y3 to Y6.
Smaller fixes of Y3 and Y5 were planned for that time, and were not built, since the real one was ready first. Delete those five classes when level 9 is no longer run, with `SlowStartTest`, `LargeHistoryTest`
and `Log.tryJoinsOn`. `Decision.RowsAllowed` must stay readable for old logs.

## What is left

- A founding shard takes no parts. It [allows for a surge](surges-and-rejoining.md) of up to 32 seconds, and sheds the rest into forks, from which plain windows rejoin.
- Entry nodes go on folding live batches for a fork that works in parts, and it drops those partials.
- Forks of one stream each read the log by themselves.
- A fork finds out that it needs parts by failing, which costs one to three restarts from its checkpoint.
- Windows on `accepted_at` and plain alerts are not divided, since nothing of theirs closes inside an epoch.
- The cut of a hold by its growth still extrapolates one jump in size, so it may give up a source whose rows would have fitted.
- Admission does not count what forks have yet to read.
