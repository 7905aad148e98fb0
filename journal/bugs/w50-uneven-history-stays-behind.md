# W50: a pause did not release the end of a history with uneven steps

**How it showed.** The promise check replayed months of readings that were 3 to 37 minutes apart. When the replay ended, the watermark stayed up to 19 hours behind its last stamp, so the last windows never closed. Nothing was wrong, only late.

**Cause.** After two short steps a long one is unusual, so the rows from there on await 100 backers or a pause. At this density 100 rows cover more than `max_jump`, which was measured from the last *believed* stamp.
Later requests then counted as a jump over a hole, and a pause releases no such rows. With the same steps, 150 of 2,000 seeded replays ended so.

**Fix.** From the sixth edition a jump is measured from the rows that await belief, if no current row has come since, and they are at least 10 or follow a jump that was just believed. None of the 2,000 then stays behind.
With only the bound of 10, 12 did. With no bound, two wrong stamps could carry each other past `max_jump`.

**Test.** `DataClockTest.aPauseReleasesAHistoryOfUnevenStepsThoughMoreThanADayOfItAwaitedBelief`.

**Cost.** Ten rows from a wrong clock, with nothing current after them, can be followed by others up to `max_jump` further on, and a pause then believes those too.
