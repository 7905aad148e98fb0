# W13: a cursor that hears of no drop, and lists that were cut in silence

The first list of known bugs had these among its small wrong values. The other `bug-w13-*.md` files have the rest. The tests are in `SmallWrongValuesTest`.

**Fixed.** `status` named only 100 heavy, stopped or faulting queries, and did not say so. `left_out` now counts the rest. A line among the `problems` was the first idea, but it would have made `status` exit with 3
for a healthy cluster. The cost is one more field in a message.

**Still open.** A cursor that is level with a data watermark gets no `ends_at` when its query has been dropped and created again. No result is missed or repeated. That very number is also the `progress` that a subscriber
to the new query is given, until the data moves. So telling the one would tell the other, at each resume, of the end of a query that it never read, and a program that closes on `ends_at` would stop. Moving the new query's
start by a millisecond would lose a window that ends there. It needs a cursor that names its query's life, which is a new API.
