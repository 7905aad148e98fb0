# B3: rejected rows left sums short and alarms blind, untold

**How it showed.** New firmware gave one of two meters another field. `mqtt in` rejected its messages, the sum was 10 for 20, and its sag was missed. Only `status` and a metric knew. Line protocol did the same for a `host` tag.

**Cause.** `S_rejected` was an ordinary stream, and nothing led from it back to `S`.

| Option | Verdict |
|---|---|
| Have each writer report a loss, as `mqtt in` does for its broker | Three writers to change, older connectors stay silent, and a crash can come between the two requests. A loss also holds alarms back, so one bad meter would blind them for all |
| The sequencer tells in the tick that takes the rejected rows | Chosen. It is one rule for every way in, and is atomic with the rows |

**Fix.** `RejectionRule` logs a stretch for `S`, which `SourceLosses` keeps and `StreamNotices` spreads through the layers. It also gives the weak mark, which holds no alarm back.

- Marking only the instant was the first design. But the rejected rows go first, and the good ones of the same body a tick later. At the edge of a second, the short window was then the unmarked one. So the stretch reaches 0.5 to 1.5 s ahead.
- Stretches that touch become one, so a steady trickle costs one entry. Kept apart, they would have pushed all earlier ones into a single stretch within 256 s. A stream keeps at most 256.
- A notice is weighed against each name of a subscription, and is a post for each sink. Once a second for ever is too much, so a trickle is told ahead by a tenth of its length, up to a minute. That also over-marks by as much once it ends.
- What is raised first kept `"gap": true` for good, as after a loss, since the key that a rejected row would have raised may never send again. An independent test by a model showed the price: after one bad point, the mark could never again
  tell of a real loss, and only dropping the alarm and its keys cleared it. It now lasts 15 minutes past the last rejected row, as it does for readings that a hold's bound made late. The notice stays, and the result is that of the log either way.
  A table's rejected row keeps the mark, since nothing sends it again.

**A condition that faults is not the same.** A failed `CAST`, like a division by zero, gives NULL, and `status` counts it for its query. The contract states that, and the result is exactly that of a serial run over the log, which has the row.
To mark it would mark every window of a query that casts a mixed column on purpose. So it stays as it is.

**Tests.** `RejectedRowsToldTest`. The promise checker now sends its bad points to a stream with no queries, so that marks on the others still need a stall as their cause.
