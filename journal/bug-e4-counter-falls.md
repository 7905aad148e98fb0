# E4: INCREASE billed a lifetime for a wobble

**How it showed.** On real plugs, 60 falls of 0.001 added 10,432 kWh to a use of 0.21. One 0 during a restart gave 9,103 for 2, and a register below zero
gave a negative increase.

**Cause.** The step was a `CASE` over `LAG`, which took every fall for a reset.

**Fix.** One previous value cannot tell a dip from a reset, or a dropout from either, so the rule is now state in the engine: `Counter`, stated in
[the manual](../docs/aggregates.md#when-a-counter-falls). It gives the value to subtract, and not the step, so the subtraction stays in the query's own exact type.
Where the rule cannot tell, the key's value is NULL and the window is marked. NULL alone would vanish in a `SUM` above it, and a mark alone would not say which meter.

A stored plan names the old `Lags`, which is kept, so no delivered result changes. Such a query keeps the old rule until it is dropped and created.

**Dropped.** Judging a reset by the last step alone gave NULL for true resets of counters that are read at uneven times, so it goes by the largest. Remembering
one fall missed a dropout soon after a true reset, so it keeps four.

An independent review found that a fault value of 4,294,967,295 was billed, and the return from it taken for a reset. Such a leap, and the fall after it, are now unknown.

**Still open.** A key whose very first reading is a dropout to 0 is billed its whole register. Calling every first rise from 0 unknown would give NULL for each new meter, and for
each register that starts at 0, and the readings that could tell them apart come after the step is final. A dropout that returns by two jumps, each under half the fall, also counts as a reset.

**Test.** `MetersTest`, and the simulator's `SerialCounter`.

**Cost.** About 20 more bytes a key, and one more aggregate. A counter that truly loses under 10% counts nothing until it has regained it.
