# A failed subscription's last lines were cut off

It was on the first list of known bugs.

**How it showed.** `StreamingTest.aHugeWindowCountsAsSentOnlyOnceTheClientReadsIt` failed now and then on busy cores, with 912,568 of 1,000,001 rows.

**Cause.** It was the product. Once a subscription's last line was queued, `LineStream` closed the connection 2 s later, even while the client was reading as fast as it could.
The timer was there so that a subscriber that had been shed could not keep its lines in memory. Any subscriber with over 2 s of backlog lost a window's end, and its error.

**Fix.** No timer. What waits for a failed subscription is charged to the `replies` share, and its reader is ended only if it stalls while that is full, or reads nothing for 5 minutes.

**Tests.** `aSubscriptionThatHasFailedStillGivesItsLastLinesToASlowReader` and `oneThatDoesNotReadThemIsEndedOnceMemoryIsShort`. The old test now runs with a share that its 36 MB fit in, so no
pause of its own can end it. Its assertions are the same.

**Not done.** Starting the timer anew at each chunk would have left the test failing on any pause of 2 s.
