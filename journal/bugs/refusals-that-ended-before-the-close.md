# A wait's refusals ended before its windows had closed

**How it showed.** From fd95b93d4, which gave the logs threads of their own, `HeldStateTest.norOneThatHasRoomForLessThanTwoMoreSeconds` had its alarm stopped. It passes at the commit before. The fault was in the pacing of [H41](h41-waits-that-are-not-cut.md), and the new timing showed it.

**Cause.** This was traced after the first fix, 0a3f28ca0. The silent source was given up at 28.4 s, and a hold followed, which ended at 34.0 s. The refusals ended with it, and 21,000 rows of retries landed in the next 200 ms.
That second's step took them before it closed the freed windows. The alarm held 2.27 MB, and needed 2.60.

**Fix.** From 2fca98230 the refusals last through the next second.

**A pace of 0.** The same trace had no bound on rows at all for 400 ms of the hold. The cut had closed windows, so the fold was back at exactly its first size, 21,000 rows later, and `BacklogPace.bytesPerRow` measured 0.
For the rest of that hold it measured 15 to 31 bytes a row, where the truth was 46. Only 14,000 rows were waiting, and they fitted. With 56,000 more the alarm was stopped, as `norABacklogThatLandsOnceTheCutHasBroughtItBackToItsFirstSize` shows.
The measurement now begins again whenever the query's windows have closed. To begin again when the fold is seen to shrink would miss one that grew back between two reports.
