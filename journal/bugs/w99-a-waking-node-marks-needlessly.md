# W99: a node that wakes marks windows for a producer that has left it

**Open.** A model found it while it tested [W21's fix](w21-marks-end-before-backlogs.md).

**How it shows.** A node is paused for 26 s with one request in its socket. The producer sends that request again elsewhere, and carries on there. When the node wakes, a few windows are marked, though no row is late or missing.

**What is known.** The marks are only needless: the results are right. The cause was not traced, and no fix was tried.

**Test.** `SilentNodeTest.aNodeThatWakesMarksNothingForAProducerThatHasLeftIt`.
