# W13: a cursor that hears of no drop, and lists that were cut in silence

The first list of known bugs had these among its small wrong values. The other `w13-*.md` files have the rest. The tests are in `SmallWrongValuesTest`.

**Fixed.** `status` named only 100 heavy, stopped or faulting queries, and did not say so. `left_out` now counts the rest. A line among the `problems` was the first idea, but it would have made `status` exit with 3
for a healthy cluster. The cost is one more field in a message.

**Fixed,** from the fifth edition. A cursor that was level with a data watermark got no `ends_at` when its query had been dropped and created again, so its reader took the new query's windows for the old one's. That very
number was also the `progress` that a subscriber to the new query was given, so telling the one would have told the other.

This was first held to need a new API, since starting the new query a millisecond later could lose a window. But the sequencer knows its windows, and now does that whenever none ends there. Three things follow:

- `after` gives the new start to a subscriber, in its first line or in the first `progress` after the `ends_at`.
- A replacement waits until the clock has reached the start of the query that it replaces.
- A `SELECT` still covers the dropped query's windows. At first it did so only if none of them could end in that millisecond, and an independent tester lost them with stamps that end in .999.

The cost: a program that reads `after` only in the first line may be told the same `ends_at` again when it resumes, until the data moves. No window of the new query comes between the two.

If a window of the new query ends 1 ms past the watermark, no number is free for the cursor. Nor is one before any data has come, when the cursor is 0. The cursor's [`life`](../notices.md#lives) now tells those apart.
A bare cursor gets a `lost` notice in the first case. In the second it is the same as a request for the start, and no result is missed or repeated.
