# JD3: a row that waits at a node which served before a restart is late, with no mark

**This bug is open.**

**Who found it.** A model writing [the judge of marks](../judge-of-marks.md), with `simulator/run 26 --delays`. It has not been tried on real processes.

**How it showed.** A producer sends every 1.8 s, to two streams in turn under one id, and picks a node at random for each request. All three nodes are paused, and later killed for 10 s.
One of them freezes 4 s after they start. A row that is sent to it on time waits 5.4 s. It is late, and its windows have a notice and no mark.

**Its cause.** Not traced. The judge holds that the node served the stream, by requests of that stream alone. The cluster may have taken the producer's requests at other nodes for its leaving, having forgotten its turns in the restart, as in JD2.

**The options.** None has been tried. Trace it first, since a different reading of one id on several streams could also explain it.

**Its test.** `DelaySimulationTest.aRowThatWaitsAtANodeWhichServedBeforeARestartCountsOrIsMarked`. It rests on a seed's course, so it may pass.
