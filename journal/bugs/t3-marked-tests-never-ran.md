# T2 and T3: marked tests never ran, and some tests had been loosened

**Found by** a model that read the changes to the tests, and the scripts of CI.

**How it showed.** CI skipped every test of an open bug. When they were run by hand, any failure counted, even a time-out, and W64's test failed for another reason than its bug. No promise was checked on real nodes under faults.
The outside judge crashed with a `KeyError` on a query that has no name.

**Fix.** `./check` has two more parts. `known-bugs` runs each marked test, which must fail with the words in its mark. `faults` runs the promise checker on three real nodes through kills and pauses. `KnownBugTest` has each outcome.

At first two of seven runs of `faults` failed `late_rows_are_told_in_every_layer`. In both, a new reader's first notice left out a row that reaches none of its windows. The judge grouped earlier rows by their second, and the product by their step. With the judge on steps too, 12 runs in a row passed at loads of 30 to 80. It is now one of the parts that CI runs.

Five of the six tests that only replay a seed no longer showed their bugs, since any change moves a seed's course. K29 and W79 now have scenes of their own.

| Test | What was put back |
|---|---|
| `TestbedTest` | Marks need 350 ms of late answers in all, or one acknowledgment that slow. One answer of 50 ms had excused any number |
| `SimulatedStormTest`, and `simulator/storm` | The cluster no longer stands idle before its stream is created |
| `SpilledResultsTest` | [Its whole run](t1-real-limits-on-fake-clocks.md) |
| `Stacked` | A session's mark needs a cause near the session, and one that draws on a marked window must have it |
| `Likeness` | A restored query's windows past a later stop of its source must equal the serial run. Its name's other windows are compared as before |
| P23 | It has lost [W63's exception](w63-idle-nodes-stall-marked-late.md) |
| `HomesTest` | Producers join their first home where none has room. With that rule off, 19 of 48 were there, and not 25 |
| `Stacked` | A session's mark needs a cause |
| Healthy drills and checks of limits | They no longer skip `delayed` notices |

`TestbedTest` ties only its first mark to a stall before it, since its report names no other.

**Cost.** The check takes some minutes longer.
