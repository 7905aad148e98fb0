# A40: a wide subscription holds up its node after many losses

**Found by** a model [checking the promises](../runs/promise-check-0.5.0-third.md). It breaks P41.

**How it showed.** After 250 separate losses of a table, a subscription to 20,000 queries held its node for over 0.5 s, which marked other streams' windows.

**Cause.** Before its first line, a subscription weighed every kept stall and loss for every query, in one turn of the loop. It decoded each plan in that turn too, and an alarm's once for each stretch.
An earlier fix joined losses that overlap, and left the rest.

**Fix.** `StreamNotices.catchUp` does a bounded share of that work in each turn, and `PlanFacts` remembers the plans meanwhile. The names begin only afterwards, so the lines and their order are the same.
Joining all of a table's losses was rejected: sinks would post the stretches between them as news, and it would not help with stalls.

**Cost.** Such a subscription's first window comes later, since it pauses for as long as it works. A new stretch is still weighed for a running subscription in one turn.

**Test.** `SourceLossesTest.aWideSubscriptionIsToldOfManyLossesOverManyTurnsAndBeforeAnyWindow` counts the pairs of a query and a loss in each turn.
On a real node with three busy cores, 20,000 queries and 50 losses, another subscriber heard nothing for at most 0.35 s, which is no longer than with no losses. The wide subscription began to move after 3 to 5 s, and with no losses after about 1 s. The old code was not timed beside it, and 250 losses were not tried.
