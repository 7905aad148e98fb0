# H56: consent could be held on its way to the leader

**Found by** a model testing [H14's fix](h14-old-consent-covers-a-later-loss.md), by reading. It has been shown only in the simulator.

**How it showed.** A node passed `accept-loss` to the leader, and its links held that for a minute. The operator had long had a 503, and the log then took the consent. It would have covered records or checkpoints that were lost meanwhile.
`declare-lost` did the same.

**Cause.** The submission had no time in it. The leader drops an old one only once a later one from the same node has said that it is settled.

**Fix.** From level 8 the word goes as a `Submission.Consent`, whose deadline is the moment at which its node stops waiting. A later tick refuses it. The deadline is by the log's clock, which the node reads from a tick
that it has asked for. So no node's own clock matters. While the log's time runs at half speed, after a step back, the 4 s last for 8.

| Not built | Why |
|---|---|
| Date it by the last tick that the node has | Consent is most needed after a long time with no leader, or at a node with an empty folder. It would then always be refused |
| Cover only the log up to that tick | Those same records can be lost later, so a position does not name a loss |

Two leads were followed up later.

| Lead | Finding | Fix |
|---|---|---|
| The log's time can stand still | It does while it is ahead of the clocks and its voters are down, so the deadline would not pass. This is by reading: no simulated run got a held word through that way | The word also names the starts that it is about, and is refused if one has been replaced |
| A consent for a stuck fork is only in the leader's memory | A new leader forgot it. Nothing was lost, but the fork stayed, and needed another consent | The leader logs which forks it was for |

**Tests.** `RepeatedRequestsTest.noWordTakesEffectAfter...` holds both words at several points of their way, and fails without the deadline. `consentThatWasHeldOnItsWayToTheLeaderIsNotTaken` is the first case. The leads have `consentThatIsInTimeIsNotTakenIfANodeHasStartedAgainOnItsWay` and `LeaseTest.norDoesTheNextLeaderForgetIt`.

**Cost.** Both commands take one more round trip to the leader, so they get a 503 at a node that is over 2 s from it. A cluster at level 7 has no deadline, since 0.4.0 could not read one.
