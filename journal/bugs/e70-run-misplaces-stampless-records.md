# E70: in `run`, `LAST_VALUE` depended on the other queries

**Found by** an independent tester of the clients. Over a window on `accepted_at`, on a stream with a watermark and some NULL stamps, it gave 2 alone and 3 beside a query that read `accepted_at`.

**Cause.** First and last values place a record with no stamp at its `accepted_at`. `Precision` did not count that as a reading of it, so a coarse tick moved the record to the tick's end.

**Fix.** Such a query gets ticks of 1 ms. A window on measured time needs none, since a record with no stamp is late for it.

**Test.** `RunTimesTest.aRecordWithNoStampKeepsItsPlaceAmongFirstAndLastValues` fails without the fix.

**Cost.** Such a run takes a tick for each instant, as one that selects `accepted_at` does, even if no stamp is NULL.
