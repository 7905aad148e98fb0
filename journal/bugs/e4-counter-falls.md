# E4: INCREASE billed a lifetime for a wobble

**How it showed.** On real plugs, 60 falls of 0.001 added 10,432 kWh to a use of 0.21. One 0 during a restart gave 9,103 for 2, and a register below zero
gave a negative increase.

**Cause.** The step was a `CASE` over `LAG`, which took every fall for a reset.

**Fix.** One previous value cannot tell a dip from a reset, or a dropout from either, so the rule is now state in the engine: `Counter`, stated in
[the manual](../../docs/aggregates.md#when-a-counter-falls). It gives the value to subtract, and not the step, so the subtraction stays in the query's own exact type.
Where the rule cannot tell, the key's value is NULL and the window is marked. NULL alone would vanish in a `SUM` above it, and a mark alone would not say which meter.

A stored plan names the old `Lags`, which is kept, so no delivered result changes. Such a query keeps the old rule until it is dropped and created.

**Dropped.** Judging a reset by the last step alone gave NULL for true resets of counters that are read at uneven times, so it goes by the largest. Remembering
one fall missed a dropout soon after a true reset, so it keeps four.

An independent review found that a fault value of 4,294,967,295 was billed, and the return from it taken for a reset. Such a leap, and the fall after it, are now unknown.

**A first reading of 0.** The first list of known bugs kept this case: 0, 9100, 9101 billed 9,101. A first reading of 20, or of a fault value, did the same. Calling every first rise
from 0 unknown would give NULL for each new meter. The engine cannot wait for the next reading either, since a step is final once its 200 ms have closed. But the window above can. So
`Steps` gives such a step negated, and the query counts it only beside a sure step of its order. The mark is decided below, so it cannot depend on that.

**A failed attempt.** At first every such step was marked. That gave marks and NULLs in a healthy run for each register that starts at 0, where 0.2.0 was right, and failed the promise check. Now a
step under 1,000 has no mark, and is NULL only beside steps of under a thousandth of it.

**Two first readings near 0.** 0, 50, 9100 billed 9,100, and was taken for the same case as the one below. It is not: 50, 9100 was already doubted, and the step of 50 was all that made the next one sure. In `WarySteps`, an earlier
step vouches for one of 1,000 or more only if it was over 1% of the reading. So a new meter that idles and then takes a hundred times its register in one step is marked, once. A small first step is marked too if the
stream had records before the query, since the meter is then more likely old, and its first reading has the mark anyway.

**Open until 0.4.0.** A lifetime under 1,000 was billed if its window had no such step. A new meter that used 910 and an old one whose first reading dropped out both give 0, 910, and the
window is final before the next reading. While the one had to give 910 with no mark, the other did too. A NULL with no mark would vanish in a `SUM`, and other meters' steps say nothing of this one's. `MetersTest.aSmallLifetimeThatIsAloneInItsWindowIsNotBilled` shows it.

That needed the step, and not the base, so new plans have `QueryPlan.Sequence.Steps`. Plans of data format 3 keep `Look.BASE` and their results.

**A limit.** A dropout that returns by two jumps, each under half the fall, counts as a reset, since a reset gives the same readings.

**Test.** `MetersTest`, and the simulator's `SerialCounter`.

**Cost.** About 20 more bytes a key, and two more aggregates. A register that goes from 0 to 1,000 or more marks that window, which is NULL if it has no other step. A counter that truly loses under 10% counts nothing until it has regained it.

## N4: every guess is now marked

**How it showed.** With no mark, one reading that was 300 too high gave 302, 0, 0 for 4, 4, 4. A fall of 6% gave 0, 0 for 4, 4, a wrap 10,464 for 12,000, and a swap 10 for 30. A key that was first heard after 31 days lost its first step.

**Cause.** Each rule above picks the likeliest of several stories that give the same readings, and most said nothing of it.

**Fix.** `Counter` still finds the values, and `CounterCheck` passes only an ordinary rise, no change, or a small dip. So an unmarked window is its last reading less its first, within a usual step. A deeper dip becomes the new
base, so the windows after it are right again and need no mark. The first rise from 0 is marked after all, and the promise check now recomputes the marks.

A mark from the data had one more way to get lost: a `HAVING`, a filter above or an alarm with no change left the window no line. Such marks now travel as losses do (`CheckedCounters`), in `run` too.

| Tried or considered | Outcome |
|---|---|
| Allow a dip of up to the largest step | The misread rise of 301 is itself the largest step, and would excuse its own fall of 299. Hence the step that two rises in a row have reached |
| Allow only the smallest step | One tiny rise of a `DOUBLE` would make every later wobble a mark. Instead, a dip ends when the counter rises twice inside it |
| Keep the peak after a deep dip, and mark until it is regained | 75 marked hours of 0 for one digit |
| Forget a fall once the counter is halfway back | A digit that read 100 low for six readings came right unmarked. So its depth is kept until a record step matches it |
| NULL for every fall | One deep wobble would cost a month's value, so a fall of up to 10% keeps its step of 0 |
| Mark every rise of over 100 times the largest | It catches a swap for an older meter, and a misread that ends its window. But a kitchen's sub-meter idles at 1 Wh and then takes hundreds: 3 marks in 11,280 hours. So a counter that has rested must also jump by a tenth of its reading |

**Ordinary data.** Registers were summed from the UCI household's five channels and the NEM12 solar month's two, from 4,321 kWh, and read at their own rate and every 15, 30 and 60 minutes. In 11,280 hourly windows
there was no mark, and each equalled the difference of its readings.

**Limits.** A reading that is too high by less than a jump, and ends its window, is billed there unmarked. Only the fall in the next window is marked. In a query that began after its stream had records, every new meter marks one window.

Keys that may be one meter were told apart by a 32-bit hash, so two tariffs could pass for one. New plans use 64 bits.

**Test.** `MetersTest` and `RunRegistersTest`. The simulator's `SerialCounter` and the promise check's `counters.py` each say which windows must have the mark.
