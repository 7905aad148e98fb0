# Marks did not pass through patterns, sessions, `LAG` or `INCREASE`

**Found by** a model testing a utility engineer's answers, one following up suspected wrong answers, and then `DoubtPropertyTest`.

**How it showed.** Each of these differed from a run with every row, and had no mark or notice:

- A pattern matched on a partial window, so a steady load raised an alarm.
- `LAG` stepped from a partial window on a new stream, and a new `INCREASE` from a reading that was older than some it had missed.
- A counter's wrap hid a session, and the mark went on the hour before the one that was short.
- Readers of new sessions took their first gap for whole.
- A plain `LAG` gave NULL for a key that had rows before the query, and sums above it were short.
- A late row changed a later step or session, which its notice did not cover.

**Cause.** Each operator had its own idea of what is in doubt, and the layers had special cases for `INCREASE`, sessions and patterns.

**Fix.** Every `QueryPlan` must state its `Doubt`: how much longer marks last, whether it makes marks of its own, and whether its notices are `onward`. The sequencer, the derivers, delivery, the engine and `run` all read that.
Operators ask one `Doubts` about the input that a result rests on. Marks and notices follow these rules from level 8. At first the notices did not wait for it, and a model testing the upgrade saw old and new nodes differ.

| Option | Why not |
|---|---|
| Keep partial windows from a pattern | It would be blind for a week over a `HOP` of seven days, with no mark |
| Make readers of new sessions partial | Alarms skip partial windows, so one over a pattern with a day's `WITHIN` would be blind for a day |
| Lengthen a pattern's marks by its `WITHIN`, and a stall's by a session's gap | This was done at first. A model testing the fix showed that alarms above then hold back for all that time, so one over a new pattern did not clear for a day |
| Mark the step over a late row | The row may come after that step was given |

**Cost.** There are more marks and `lost` lines. A `SELECT` over steps or sessions tells of earlier late rows too.

**What is left.** The fix left [M3](m3-marked-window-hides-a-match.md) and caused [M4](m4-alarm-holds-back-for-new-sessions.md), which have been fixed since. A session or match that began before its query did has no line, like an empty partial window.

**Tests.** [`DoubtPropertyTest`](../doubt-property.md), which fails on 0.4.0, and three of `MetersTest`.
