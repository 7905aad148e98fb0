# W13: clock faults with no mark, and small wrong values

All are open. Each has a test in `SmallWrongValuesTest`.

| Fault | Why it is open |
|---|---|
| All nodes start with clocks under 20 s fast. Rows are then late, unmarked, until the clocks are corrected | To the cluster it is a short outage and slow producers. Marking on late rows alone would let one straggler mark its stream for good |
| A step of under 100 ms, or up to 200 ms lost in a change of leader, is unmarked | Ticks are up to 50 ms apart, and voters' clocks may differ by 60 ms, so a healthy cluster would have marks |
| A cursor that is level with a data watermark gets no `ends_at` | It is also where the next query starts, so each resume would repeat the line |

Nodes that start two days fast take four days to come back. Those windows are marked, and `accepted_at` may not fall, so that stays.
