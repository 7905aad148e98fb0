# The checker of 0.4.0's records, on 0.5.0

The load that found [A1](../bugs/a1-lives-told-apart-by-time.md) records what clients send and get, while names are dropped and created again with backfills. It ran twice on three nodes, at 6bc219cd and 9d602354, through kills, pauses,
partitions and an old disk. Its checker knows only the rules of 0.4.0, and made 1,055 complaints in 4 million checks. A model traced each one.

| Complaints | Of | Trace |
|---|---|---|
| 881 | Late notices of `LAG` and `SESSION` | They are as expected, but for `onward`, which [A3](../bugs/a3-marks-stop-at-operators.md) added |
| 114 | Counts of raised keys | By measured time, a count is now [as of its stamp](../../docs/alarms.md#counting-what-is-raised). By that rule, 547 of all 550 counts are exact. The other three have the mark |
| 35 | Windows that a subscriber missed | It lets progress move an ended name's cursor. Each window is in a `lost` notice that it got |
| 24 | Late notices that it missed | The same, but six reached further than the `lost` notice. That was a bug, [A33](../bugs/a33-passed-notices-reach-further.md) |
| 1 | Two windows of an `INCREASE` | A reading at a window's very end came after that window had closed, so it was late. Both have the mark, and a notice covers it |
