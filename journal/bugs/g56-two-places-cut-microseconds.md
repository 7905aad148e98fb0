# G56: two places still cut a time's microseconds

**Found by** a model testing the fix of [M5](m5-to-timestamp-rounds-a-bound.md) against PostgreSQL (`t10-fine-time-takes-next-offset.py`).

**How it shows.** `TO_CHAR` with `SS.US` gives 59.999000 for 59.9996. A constant with those seconds that is cast to `TIMESTAMPTZ(3)` is cut, where PostgreSQL rounds it.

**Cause.** The engine formats milliseconds, and a constant is held as the millisecond that it lies in. No fix has been tried.

**Test.** `FineTimesTest.soDoAFormatAndAConstantsCast` is marked.
