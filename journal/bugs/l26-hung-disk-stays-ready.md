# L26: a node whose disk hung stayed ready

**Found by** an independent tester of the operator's tools, who froze one node's file system. For five minutes `status` said `Ready` with no copies short, though that node had saved nothing. Stopping another node, as a
rolling restart allows then, stopped all ingest.

**Cause.** Readiness compared the audit with the tick at which the node had joined. Syncs were timed only when they ended.

**Fix.** Every node saves ticks about once a second. One whose page of ticks has taken over 3 s is not ready, says so in `problems`, and reports that wait as its time for a sync, so the leader calls it slow.

**Test.** `ReadinessTest.aNodeWhoseDiskHangsIsNotReadyAndIsNamed` fails without the fix.

**Cost.** A disk that is merely that slow also makes its node unready for the time.
