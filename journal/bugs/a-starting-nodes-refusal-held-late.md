# A starting node's refusal began its hold late

**Symptom.** In `promises local --secure`, seed 680203, a starting node answered 503. The retry was accepted elsewhere 286 ms later, and the hold began only 671 ms after the 503. The manual says that a prompt retry lands inside the hold.

**Cause.** A node that has not seen its own start cannot submit a sign, so its reports carry the news, as the time for which rows have been held up. A refusal counted there as a wait that had just begun.
So it became a stall only after 450 ms, and then waited up to 250 ms for the next report, and 100 ms more at a relay. A row that is sent with a second to spare survives that. One that has already lain unread does not.

**Fix.** While a node is out of touch, a refusal counts in its report as a stall at once. The report leaves at once, and a relay passes it on as quickly as a vouch. A refusal for want of a token's check is also looked at when a whole view comes, and not only at the next tick.

| Also considered | Why not |
|---|---|
| Keeping the 503 back until the hold is in the log | The retry would then always be inside the hold. But the hold would begin no sooner and the retry would land later, so it saves no row |
| Holding for every node that starts | A node that nobody uses would delay results again |

**What has no fix.** That run's rows were over 2 s old at the 503, having lain unread for 1.46 s, so they would still be late, with their notice. And a node that serves nobody and can reach no other node has no way to tell of a refusal.
To the leader it is the same as an unused node that has died, which must hold nothing. The manual now says so.

**Test.** `RefusalsAtAStartTest`, whose row has 200 ms left at the refusal. All four cases were late before the fix.
