# W12: 410 when nothing was deleted, and rows after their PURGE

It was on the first list of known bugs.

The tests are in `ReadsAcrossLivesTest`.

| Seen | Cause | Fix |
|---|---|---|
| A query that never gave a result answered 410 | Any cursor that touched a retired fork was refused | Before a fork retires, the leader asks it where each query's last window ended, and the log keeps that (`control.Farewells`) |
| 410 for a cursor that had every result, once 1,000 later queries had expired | Only the life's end was remembered | The same is asked before a query expires |
| A reader of history that took an expired name got 410 on every resume | Its cursors were taken to be in the old life | A cursor at or after a life's first end belongs to that life |
| "From now" repeated a dropped query's windows, or got 410 | Now was the new life's slower clock | It is no earlier than the new life's first end |
| Purged rows were served just after the reply | Replicas delete in the background, and reads did not look at the view | A read that meets a purged window gets 410, before the reply's head |
| `SELECT` with no bound was refused after a `PURGE` | It began where retention does | It begins after the purge. On measured time, the log records that end |

Answering 410 from the view alone was simpler, but it would refuse a cursor whose query had nothing to purge.

The promise checker had allowed a `PURGE` 30 s, and now wants the 410 at once. `ExpiredLivesTest` had pinned the second row's wrong answer.

## Still open

A cursor that has the [`life`](../notices.md#lives) of a kept query is no longer refused for forgotten ones. For any other, what follows holds.

The catalog remembers 10,000 forgotten names, and older ones share one end. If no replica answers the leader, the life's end stands in for its last window. Both err towards 410, whose message says "if it had any".

No bounded memory can close the first. A cursor is a name and a time, so to tell one that had every result from one that missed the last takes a time for each name ever used. Past any limit, the choice is between a 410 that
may be needless and silence over results that may be missing. A `lost` line in place of the 410 would be as unsure, and would let a program go on past results that really were deleted. `ForgottenLivesTest` shows the limit.

## Cost

Expiry and retirement take one more review, of 200 ms. The view keeps 16 bytes or so for each query of a retired fork, and for each of 1,000 expired ones.
