# H56: consent can be held on its way to the leader

It is open.

**Found by** a model testing [H14's fix](h14-old-consent-covers-a-later-loss.md), by reading. It has been shown only in the simulator.

**How it shows.** A node passed `accept-loss` to the leader, and its links held that for a minute. The operator had long had a 503, and the log then took the consent. It would cover records or checkpoints that were lost meanwhile.
It cannot elect a leader. By the code, `declare-lost` has the same gap.

**Cause.** The submission has no time in it. The leader drops an old one only once a later one from the same node has said that it is settled.

**What was tried.** Nothing, for lack of time. A submission with a deadline, as batches have, should end it.

**Test.** `RepeatedRequestsTest.consentThatWasHeldOnItsWayToTheLeaderIsNotTaken`, which is marked.
