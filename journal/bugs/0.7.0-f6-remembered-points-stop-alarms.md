# F6: writes to one stream stopped alarms on another

**Found by** a model testing 0.6.0 at its limits.

**How it showed.** Seven alarms took 145 MB of their room of 215 MB. 100,000 meters then wrote points to a stream that had no query, and two alarms were stopped. Many numbered producers did the same. Beside a large table, points kept every `CREATE` out.

**Cause.** Remembered points and numbers were charged to the `catalog` share, which lowers the room of windows. Their own limits went by the whole heap, whatever else it held.

**Fix.** They are in no share. Points keep their sixth of the heap. The leader's `RepeatsRoom` gives numbers a floor of 2%, and two thirds of what all state leaves on the fullest node, less the points and a quarter of its windows.
It has them trimmed when that shrinks, by the decision that 0.6.0 has, so nothing in the log changes.

**A wrong first fix.** At first points made way too, down to 2% of the heap, since forgetting seemed safe. A model testing that fix had alarms use 77% of their room while 150,000 meters wrote to another stream.
Fewer points were then remembered than shared one timestamp, and 55,663 new ones were rejected under a 204. The harm had only moved from the queries to the writer.

| Also considered | Against it |
|---|---|
| Keep them in `catalog`, and bound them by what is left | Windows that grow later would meet a lowered room, and could be stopped before the leader had trimmed |
| Halve the points only while every series is still known by itself | A series is counted only once one of its points has been forgotten, so the halving itself can pass the limit. Merged series also reject meters that lag |
| A higher floor for points | Queries would still decide whether a larger fleet's points are rejected |
| Answer 429 where only the halving causes the doubt | A true repeat would be refused for ever, and block its sender's buffer |

**Test.** `ConditionsTest.pointsAndNumbersTakeNoRoomFromWindowsAndOnlyNumbersMakeWay`. The test that found points in the `catalog` share now reads their bytes from the sequencer, with the same bounds.

**Cost.** On a heap of under 1.2 GB, full points beside full state leave the collector only what the shares for work in flight do not use. Beside large windows or tables, fewer numbers are remembered. The metrics of the `catalog` share include neither.
