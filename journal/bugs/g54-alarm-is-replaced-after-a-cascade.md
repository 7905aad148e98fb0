# G54: `CREATE OR REPLACE ALARM` failed after a cascade in the same request

**Found by** a model testing the operator's tools (`t9-cascade-then-replace-alarm-fails.py`). The fix of [G43](g43-new-column-blocks-a-new-threshold.md) had caused it.

**How it showed.** A script dropped a stream with `CASCADE`, and created it with another type of key. Its alarm then got a retryable 503 at every try, or a 404 for a subquery.

**Cause.** The planner took the alarm for a running one, and planned it on the dropped stream's columns and subqueries.

**Fix.** It asks whether the alarm rests on anything that the request has dropped with `CASCADE`, through any layers and joins. To treat every alarm as new after any cascade was rejected, since an unrelated one would have brought G43 back.

**Test.** `RunningInputsTest.noneIsOnceACascadeHasTakenIt`.
