# N38: Alertmanager restarts before it has paged

**Found by** a model testing the fix of [B8](b8-pages-that-never-come.md), with Alertmanager 0.25 on its default route.

**How it showed.** 5,000 keys raised and cleared just after Alertmanager had looked at their group. It was killed 90 s later, and was back after 8 s. The refresh fired them all again, and 4,764 never paged.

**Cause.** A restart begins each group's timer again. The first alert of the refresh had an old start, so Alertmanager looked at once, when it had only the first piece. It next looked 5 minutes later, and by then the raises' 6 minutes were over. After an outage of over 6 minutes they were not fired again at all.

**Fix, if posts fail.** An attempt that follows two failed ones renews the oldest hold that was in force at the first failure. So those raises have their whole time from when Alertmanager is back. No format changes. The same run then paged for every key, and ended with exactly the raised ones firing.

| Other way | Why not |
|---|---|
| Leave the outage out of a raise's time | That was the first idea. It misses that the group's timer begins again, so 8 s more would not have helped |
| Renew at every failure | A node that stops fails a post on purpose, and a proxy that fails one every few minutes would keep cleared keys firing for good |
| A default of 11 minutes | It outlasts one restart, and nearly doubles how late each short outage ends |

**What that left.** A quiet sink posts every 30 s, so a restart of a second or two usually fails nothing. Alertmanager's `/api/v2/status` gives its start time, and its list before a refresh would lack the held alerts. Either could renew the holds, and neither was built.

**Tests.** `HeldRaisesTest.aHeldRaiseHasItsWholeTimeAgainAfterAlertmanagerWasDown`. The one after it is marked.

**Fix, if none fails.** After each refresh, a sink that holds a raise reads Alertmanager's start time. The oldest hold that was in force then, and was posted no later than just after it, is renewed. That needs no memory of an earlier
answer, so it works on a node that has only just taken the sink over, and a balancer over two Alertmanagers cannot renew for ever. The list was not used: a restart between it and the refresh would go unseen.
The test's mark is gone. It was not tried again with 5,000 keys on a real Alertmanager.
