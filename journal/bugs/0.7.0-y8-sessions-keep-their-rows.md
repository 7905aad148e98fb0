# Y8: sessions that never pause stop their query (open)

**Found by** a model testing the manual's caveats in 0.6.0.

**How it showed.** `COUNT` and `SUM` over 100 open sessions stopped within 2 million rows, on a heap of 512 MB.

**Cause.** `Sessions` keeps every record until its session ends, and then gives them all to the layer above, which aggregates them.

**Tried.** Nothing yet. It should keep each session's aggregates, which changes the plan and the checkpoint, and so needs a level.

**Test.** `QueriesAtTheirLimitsTest.sessionsThatNeverPauseStopNoCount`, marked XY8.
