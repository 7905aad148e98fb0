# F6: writes to one stream stopped alarms on another

**Found by** a model testing 0.6.0 at its limits.

**How it showed.** Seven alarms took 145 MB of their room of 215 MB. 100,000 meters then wrote points to a stream that had no query, and two alarms were stopped. Many numbered producers did the same. Beside a large table, points kept every `CREATE` out.

**Cause.** Remembered points and numbers were charged to the `catalog` share, which lowers the room of windows. Their own limits went by the whole heap, whatever else it held.

**Fix.** They are in no share. The leader's `RepeatsRoom` gives them two thirds of what all other state leaves on the fullest node, less a quarter of its windows, and has them forgotten when that shrinks.
It uses the decisions that 0.6.0 has, so nothing in the log changes. Each kind keeps a floor of 2% of the heap, so that a greedy query cannot end all checking of repeats.

| Also considered | Against it |
|---|---|
| A fixed share outside the 40% | The collector has only 17%. A share of 4% would cut what a node with few queries remembers to a sixth |
| Keep them in `catalog`, and bound them by what is left | Windows that grow later would meet a lowered room, and could be stopped before the leader had trimmed |
| Refuse the writes | Forgetting is safe: a possible repeat is rejected or refused, and never applied twice |

**Test.** `ConditionsTest.pointsAndNumbersHaveOnlyWhatWindowsLeave`. The test that found points in the `catalog` share now reads their bytes from the sequencer, with the same bounds.

**Cost.** Beside large windows or tables, fewer points and numbers are remembered. The metrics of the `catalog` share no longer include them. State that grows is beside them until the leader has its next report.
