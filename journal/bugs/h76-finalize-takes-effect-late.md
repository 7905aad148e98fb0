# H76: a finalize that got no answer took effect after a node had gone back

**Found by** a model testing the upgrade.

**How it showed.** A node with 40,000 older queries was paused just after it got `upgrade finalize`. The request timed out, and another node was restarted with 0.4.0. The first node woke, the cluster went to level 8, and the older node ended.

**Cause.** The builds were asked for once, and nothing checked them again. [H71's search](h71-rounding-queries-are-not-named.md) came between that and the submission, which made the moment long. A link could also hold the submission.

**Fix.** The search comes first, and answers that are over 4 s old are not used. The leader also asks every member itself before it proposes a higher level. A deadline in the submission was not possible, since 0.4.0 must read it.

**What was left in 0.5.0.** A leader that ran 0.4.0 made no such check, so a submission that a link held until then was taken. That ended with 0.6.0, which runs only beside 0.5.0.
That release's `Sequencer.enqueue` passes every finalize through `Upgrades.ifAllSpeak`, which asks the leader itself too. So a leader of 0.5.0 drops a request for level 9. This is by reading, since the simulator cannot run 0.5.0.

**Test.** `LateFinalizeTest`.

**Cost.** Finalizing takes one more round trip, and the leader too must reach every member.
