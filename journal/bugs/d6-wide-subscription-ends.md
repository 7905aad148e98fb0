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

**It came back.** The test [failed four times on a busy machine](t1-one-core-node-got-a-tenth-of-it.md), and then in three runs of three on a slower one. No collection took over 0.4 s. Samples of the loop's stack showed two long stretches, in which the JVM's compiler had half of the core.

| Stretch | Took |
|---|---|
| Resolving all names against one view, so that all cursors from now agree | 1.3 s |
| Checking retention, finding the clocks, telling of the stall that the first stretch had caused, and naming every life in the first line | 1.7 to 2.6 s |

The next beat ran before any tick could, and took the node's own stall for being cut off. A feed's check of its replicas and a read's deadline made the same mistake. A subscriber that resumed would have met the same on each node.

**Second fix.** All three count only the time for which the node was listening (`Listening`). A silence of over 10 s counts whole, since such a node is far behind in any case.
Cutting those stretches up was not tried: cursors would be resolved against different views, and a long collection would still end every subscription.

**Its tests.** `OwnStallsTest` pauses a node for 3 s, and failed without the fix at each of seven moments. `WideSubscriptionTest` is unchanged, and has no mark.

**Its cost.** A node that was paused for under 10 s, and wakes up cut off, ends its subscriptions up to 1.75 s later than before. Its progress stands still meanwhile. On one core, opening the widest subscription still delays that node's other results by those two stretches.
