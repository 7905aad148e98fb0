# Full links make sound replicas trail

**Fixed** for the nodes whose links are no worse than most.

**How it showed.** In a flood over links of 1 MiB/s, a subscriber got one window of six, with 76,000 of 420,000 rows. No row was lost. The leader had called its node slow, which sends subscribers elsewhere, and this one does not resume.

**Cause.** A replica that trailed the best by 400 ms was taken to be short of CPU. But where every link has a queue, replicas get their input at different times. In the trace, the subscriber's node was taken to trail while its round trips were the
quickest of the three: 96 ms, against 142 and 328. The rule is older than the failure. The test passes at b81c002bc and fails from 8fad99342, which changed the partials' route, and so the course of the flood. Before that, only another node was called slow.

The first guess was the new credit for light loads, but that came later.

**Fix.** A replica may also trail by three times the median node's slowness, which is what a sound node's messages may take. On a calm cluster that adds next to nothing. With it the test passes at 8fad99342, 62eaaaf5b, fd95b93d4 and 97392ba44, whose floods all differ.

**What is left.** One node is still called slow in that flood, whose round trips grow to 500 to 1,500 ms against the others' 60 to 210. The trace also had two of three nodes held slow at once,
since one that was only on probation did not count against the limit of a third. It now does, and makes way for one that is slow (`PaceTest.aNodeThatHasRecoveredMakesWayForOneThatIsSlow`).

**Test.** `HeldUpReadersTest.aFloodThatIsRefusedDoesNotKeepResultsOut`, unchanged.
