# W99: a node that wakes marks windows for a producer that has left it

A model found it while it tested [W21's fix](w21-marks-end-before-backlogs.md).

**How it shows.** A node is paused for 26 s with one request in its socket. The producer sends that request again elsewhere, and carries on there. When the node wakes, a few windows are marked, though no row is late or missing.

**Cause.** The node dates a request that it reads on waking from when it last ran. The stale copy was thus 26 s overdue at once, and the node gave a sign of a stall before it could learn that the copy was a duplicate.

**Fix.** The same node also tells the voters of the wait with the request's number, and they mark the windows unless that is in the log already. So for a numbered request that is enough, and it becomes a sign of its own only if it then waits again.
It still keeps windows open meanwhile, and the node's own sign still marks every stream that it serves.

**The first fix was not whole.** A node that reads the copy before its first tick takes itself for cut off and refuses it, and the refusal was a sign of its own. Which comes first is chance, so the test failed again when other changes moved its timing.
Now such a refusal is left to the voters too, unless it asks the producer to wait. They go by when the number was logged, so a request that is sent again after the refusal is not taken for a copy.

**What is left.** A waking node that refuses its stale copies for overload, or is slow with them, still marks a few windows. This was shown only in the simulator.

**Tests.** `SilentNodeTest.aNodeThatWakesMarksNothingForAProducerThatHasLeftIt`, and `aRequestThatAWakingNodeRefusesIsMarkedUnlessItWasACopy`, which forces the refusal.
