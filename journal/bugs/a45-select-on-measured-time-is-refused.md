# A45: on measured time, a SELECT of kept windows is refused for a later query's deleted ones

**Found by** a model testing the fix of [A43](a43-next-query-hides-kept-results.md). Release 0.4.0 does the same.

**How it showed.** A query on measured time kept its results for an hour, and was dropped and created again, or replaced, with a retention of 2 s. Later a `SELECT` with both bounds in the first one's windows got 410. A subscription could read them.

**Cause,** by reading. `WindowScan` first gathers late notices with a second subscription, from the lower bound to the present. That one comes to the next query's deleted results, and `RangeNotices` passes its error on.

**What was weighed.** To ignore the error would end the gathering early, and a later definition may tell of rows that came late for the earlier one's windows. That would trade a loud refusal for a missing warning.

**Fix.** After that error the notices are gathered again, by a cursor that is past every window and before every notice. Deleted notices then come as a `lost` one. If a replacement's are among them, it is taken to reach back over the range.
That cursor is not the first choice, since it reads all of the name's notices and can skim none.

**Tests.** `SelectAcrossLivesTest`.
