# G56: two places still cut a time's microseconds

**Found by** a model testing the fix of [M5](m5-to-timestamp-rounds-a-bound.md) against PostgreSQL (`t10-fine-time-takes-next-offset.py`).

**How it showed.** `TO_CHAR` with `SS.US` gave 59.999000 for 59.9996. A constant with those seconds that was cast to `TIMESTAMPTZ(3)` was cut, where PostgreSQL rounds it. A cast to a precision of 4 or 5 did nothing.

**Cause.** The engine formats milliseconds, and a constant is held as the millisecond that it lies in.

**Fix.** The planner splits a format at `US` and `FF4` to `FF6`, and joins the further digits on as text. A cast of a time or an interval rounds its microseconds, whatever it was computed from. As in PostgreSQL, a half goes away from the year 2000.
Both use operators that the engine had already, and hold for what is created from level 8.

The first fix kept all the microseconds of a constant that was cast to 4 or 5 digits, and a tester showed that a session's zone did not move them. It now keeps only those past the millisecond, as any constant does.

**Cost.** Such a cast has a larger plan. Ten of them inside each other pass the limit on a plan's terms.

**Tests.** `FineTimesTest.soDoAFormatAndAConstantsCast` and `soDoesWhateverIsComputedFromIt`, and a line of `postgres-answers-in-berlin.txt`.
