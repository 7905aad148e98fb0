# C2: one step stalled unrelated queries for hours

It was on the first list of known bugs.

## How it showed

A costly regular expression in `HAVING`, in `RAISE WHEN` or as a join's key held up its founding shard, or every stream. So did a replay into a fine
`HOP` with a strict `HAVING`, a hole in a history under an alarm that reads `window_end`, and a weekend's shutdown under one that counts.

## The cause

Only the fold step counted work. A shard counted groups and rows, after the step. Joins' keys were worked out before the fold's limit applied.

## The fix

| What | Now |
|---|---|
| Expressions, windows closed, keys judged, orders to alarms | They count against the query's work in the step. Past 50 million units it is split off |
| Many queries that are each just under that | The limit falls to a quarter each time that the step has done four limits' worth |
| A join's key | It counts in the fold's effort, is blamed on the folds that read the join, and is not worked out once those have left |
| A fork with one query | It has no limit, since lateness stops nothing. Its thread gives way every 50 ms, in `FairScheduler.giveWay` |
| Empty windows that all have a gap | Only the last of those that close together is judged. That changes no result, so it needs no edition |
| A raised key that no empty window can clear | It sleeps, even if the condition reads the window's bounds |

Work is counted by query and not by fold, since a cheap query can share its fold with a costly `HAVING`.

An independent review found that 3,000 alarms which expect one table of 500,000 rows still stalled their shards for 17 s. Only their condition was counted, and not the
look-up of every row's key. That now counts, and at an alarm's start only the rows that it wants are looked up.

## Wrong guesses

- Counting all the work that a step had done towards the falling limit. One value can overshoot by 67 million units, and that shed the next query, which was innocent.
- Making steps resumable instead of parking their threads. One window can be hours of work, so every loop down to a block of rows would have had to keep its place.

## The tests

`StepWorkTest`, `BoundedStepsTest`, `FairSchedulerTest`, and `costly_clauses` and `replay` in the soak.

## The cost

A query that does more than 50 million units in one step, such as an alarm that judges 150,000 keys in an empty window, now runs in a fork. Up to 256
background threads may be parked, holding at most a twentieth of the heap.
