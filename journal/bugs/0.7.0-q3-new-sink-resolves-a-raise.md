# Q3: a new sink resolved another's raises before they had paged

**Found by** a model testing the clients and sinks.

**How it showed.** A meter was out for 2 s, and the alarm's sink was then changed for a sink of many. The alert was resolved after 5 s, and paged nobody.

**Cause.** Which raises are held is in each sink's own notes. The new sink had none, so it took the alert for a stray. It also resolved at once a key that had been raised before it and cleared just after.

**Fix.** For its first `min_firing`, a sink holds every key of a name that had an alarm before it. Sparing only the listed alerts that were sent lately would have missed the second case.

**Cost.** In those first minutes, the clear of a long raise is resolved late.

**Test.** `HeldRaisesTest.aNewSinkEndsNoRaiseThatAnotherHasJustSent`, also for a sink of many.
