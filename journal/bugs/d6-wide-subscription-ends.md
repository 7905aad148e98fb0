# D6: a subscription to nearly all queries ended as soon as it began

**How it showed.** The promise check subscribed to 199,000 queries, on nodes that shared four to eight cores. The subscription ended with "no tick for 2 s", which is retryable. No result was lost or wrong.

**Cause.** Everything that is done for each name was done in one turn of the loop. On one core a profile showed 1 s to resolve the names and make their tracks, 3 s to route them and join the feeds,
and 0.7 s to leave again. The node then took itself to be cut off, and ended all of its subscriptions.

**Fix.** Tracks are made, begun and ended 5,000 at a time, and after each instalment the loop is left alone for as long as it was held. Progress stands still until the last name has begun.
A subscription to 5,000 names or fewer opens as before.

**Tests.** `WideSubscriptionTest`, on a real node with one core. `BulkWorkTest.aWideSubscription...` checks that progress waits.

That test failed once beside other work, since its node had only a part of its one core. Three busy loops on that core failed it too. Its node now runs at a niceness of -15, and passes beside them with the same names and limits.

**A first try** paused for 1 ms between instalments of 10,000. A tick takes several turns, each of which waited for an instalment, so ticks were still 1 s apart.

**Cost.** On one core the last of 199,000 names begins 4 s after the reply's head, and the first at once. Each instalment reads stored results by itself.

**Still in one turn.** Names are resolved against one view, so that all cursors from now agree. That takes about 0.4 s for 199,000 on one cold core. A node whose view has jumped also refreshes them all at once.

**Open again.** The test [failed four times on a busy machine](t1-one-core-node-got-a-tenth-of-it.md), and is marked as a race.
