# W8: a new INCREASE's first whole window was short, and unmarked

It was on the first list of known bugs.

**How it showed.** Created between two readings, it gave 300 Wh for an hour of 400.

**Cause.** A key's first reading has no step, and nothing marked the window that held it.

**Fix.** The sequencer tells a new sequence whether records came before it (`LateStarts`). If so, `Lookbacks` marks each key's first reading where the reader
aggregates it, the first rise of a counter that has read only 0, and each step from a partial window of results. It also marks a step that crosses a gap
by way of a NULL reading, which the old code forgot.

Marking every first reading for ever was dropped: a large fleet gains meters in every window, so every window would have the mark. After 31 days, the longest
window, a key is taken to be new.

**Test.** `MetersTest.theWindowThatLacksAKeysFirstStepHasTheMark` and `aStepFromAPartialWindowHasTheMark`.

**Cost.** In a query's first 31 days, a meter that is truly new marks a window too.
