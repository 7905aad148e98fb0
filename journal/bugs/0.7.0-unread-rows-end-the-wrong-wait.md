# Rows that a fork had left unread ended waits that need not end, and not the one that had to

**Found by** a model testing the first form of the [divisible step](../divisible-steps.md), before any release.

| How it showed | Cause | Fix |
|---|---|---|
| A live source was given up 25 s after a large request, though the 38 MB that waited for it fitted in 51 | The fork stopped reading at half its limit, and never tried the rest | After 10 s it reads on, to seven eighths |
| A second freeze, 25 s after the first, had its hold cut at once, and 360,000 rows were late | A healthy fork with over half its limit always left its last seconds unread, so it asked for cuts | The same. Its ask also says how far it has come, and no later hold is cut for it |
| With two lagging sources, the query was stopped all the same | Each ask gave up the slower half from the slowest source. That one spoke again, and was the slowest again, so the other was never reached | The half is measured from the watermark. The cut by growth had the same fault in 0.6.0 |

To read up to the limit from the start would leave no slack for a whole hold, and would make the cut by growth end more of them.

**Tests.** `DivisibleStepTest.oneIsNotGivenUpIfThoseRowsFit` and `sourcesThatKeepRowsUnreadAreGivenUpBeforeTheyStopAQuery`. The second freeze was checked only on real nodes.
