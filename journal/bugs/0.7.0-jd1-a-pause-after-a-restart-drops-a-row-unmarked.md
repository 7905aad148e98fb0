# JD1: a node that restarted and then froze lost a slow producer's row from its window, with no mark

**Who found it.** A model writing [the judge of marks](../judge-of-marks.md), in a run of real processes. It came and went between two releases, and 0.6.0 does not have it.

**How it showed.** A producer sent a row every 7 s to one follower. That node restarted, took a request as it started, and froze once the cluster was ready. The next row was sent on time,
waited 12 s and went elsewhere. It was late, and its window had no mark. That repeated in 2 of 2 runs, and not without the restart.

**Its cause and fix.** The cause was not traced. The script passed, in one run, after the commit "Tell of all that the cluster's own delay may have changed" and those that landed beside it.

**Its test.** `JudgedStallsTest.aSlowProducerIsAwaitedAtANodeThatRestartsAndThenFreezes` plays the same story. It was written after the fix, and has not been seen to fail.
