# E64: followers lost a name that was dropped and later created again

**Found by** an independent tester of the clients, in four forms. All were silent, and all are rests of [E3](e3-followers-stuck-at-an-end.md).

| After `DROP` and, in a later request, `CREATE` | Cause |
|---|---|
| `Subscription.cursors()` left out the quiet new alarm, so a restarted controller never heard it | The node told that a name goes on only in the next line that ended some query |
| The new alarm's stop was swallowed, and so was a second stop with the same text | The same, and repeats were known by their text |
| A 410 for the new alarm's results was swallowed, and it was never followed again | The client took any 410 to be about a name that it held for ended |
| If the client resumed while the name was unknown, the next query's results never came | The client left such a name out for good, and so did `kafka out` |

**Fix.** A progress line tells at once that a name goes on, and a stop carries its query's id. A 410 always ends the subscription. A name that the cluster has forgotten is still asked for, as `ended`.
The node awaits it, and sends the subscriber away to resume before progress passes the new query's start. `kafka out` asks every second after the names that it began without.

A tester of the fix found a hole. An awaited name no longer holds progress to its clock, so on measured time its cursor ran ahead, and 6 of the next query's 13 windows were skipped. Now progress does not move it (`progressPassesNoWindowOfANameThatTheClusterHadForgotten`, which fails without that). So a later query that came and expired unseen now gives 410, which the same tester had found to be passed over.

Polling from the client was weighed first. An alarm would then be late by the interval, so the node does it.

The tester's lead that `tail --cursor` starts from now if a name is typed in another case was true. Two such names can be different queries, so it now refuses, and names both.

**Tests.** `FollowedNamesTest`, `KafkaOutTest.anExportTakesUpAQueryThatWasLongGoneWhenItIsCreatedAgain`, and two new cases in `SubscriptionTest`. All fail without the fix.
One assertion of `aNameIsFollowedFromQueryToQueryEvenOnceTheClusterHasForgottenIt` changed: it required the forgotten name to be left out, which is this bug.

**Cost.** When an awaited name comes back, the whole subscription reconnects once, and the time that `onProgress` gives goes back to that name's. Clients of format 5 look for `going_on` where it no longer is, and must be upgraded. A needless 410 (W12) for an ended name now ends a subscription, where it was passed over.
