# JD2: a producer that keeps coming back to its first node is taken to have left it

**This bug is open.**

**Who found it.** A model writing [the judge of marks](../judge-of-marks.md), in a simulated run.

**How it showed.** A producer prefers one node, and tries it again 10 s after each failure. That node has been restarted three times, and the producer came back each time.
Then the node freezes for 35 s. The first request that waits there is marked. The producer then keeps up elsewhere, and the marks end. Its next try at the frozen node waits 3 s,
and the windows on `accepted_at` that should have had its rows have no mark. On real processes, in one run, two rows that were sent on time were late, in windows with no mark.
With pauses in place of the restarts, none was.

**The promise.** "A producer that takes nodes in turn has not left." The judge holds that a producer takes turns once it has twice come back of its own accord. By a narrower reading this producer
has left, and its request is like one that the network delayed. The windows are wrong either way.

**Its cause.** Not traced, since the judge's author does not read that rule. The producer's returns are evidently not taken for turns, or are forgotten as the node restarts.

**The options.** Count a return after a stay elsewhere as a turn, and keep that in the log. That marks for longer after a node dies under such a producer. Or narrow the promise in the contract and in the judge.

**Its test.** `JudgedStallsTest.aProducerThatKeepsComingBackToItsFirstNodeHasNotLeftIt`, which is expected to fail.
