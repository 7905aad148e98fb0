# T2 and T3: marked tests never ran, and some tests had been loosened

**Found by** a model that read the changes to the tests, and the scripts of CI.

**How it showed.** CI skipped every test of an open bug. When they were run by hand, any failure counted, even a time-out, and W64's test failed for another reason than its bug. No promise was checked on real nodes under faults.
The outside judge crashed with a `KeyError` on a query that has no name.

**Fix.** `./check` has two more parts. `known-bugs` runs each marked test, which must fail with the words in its mark. `faults` runs the promise checker on three real nodes through kills and pauses. `KnownBugTest` has each outcome.

CI does not run `faults` yet, since two of seven runs failed `late_rows_are_told_in_every_layer`. In both, a new reader's first notice left out a row that reaches none of its windows. The judge groups earlier rows by their second, and the product by their step.

Five of the six tests that only replay a seed no longer showed their bugs, since any change moves a seed's course. They are marked as races, and prove nothing until they get scenes of their own.

| Test | What was put back |
|---|---|
| `TestbedTest` | Marks need 350 ms of late answers in all, or one acknowledgment that slow. One answer of 50 ms had excused any number |
| `SimulatedStormTest`, and `simulator/storm` | The cluster no longer stands idle before its stream is created |
| `SpilledResultsTest` | [Its whole run](t1-real-limits-on-fake-clocks.md) |
| `Stacked` | A session's mark needs a cause near the session, and one that draws on a marked window must have it |
| `Likeness` | A restored query's windows past a later stop of its source must equal the serial run. Its name's other windows are compared as before |
| P23 | It has lost [W63's exception](w63-idle-nodes-stall-marked-late.md) |

**Not yet put back.** No test has producers join their first home where none has room. Healthy drills skip `delayed` notices. `TestbedTest` does not tie each mark to the seconds before it.

**Cost.** The check takes some minutes longer.
