# A drained node marked every window if the leader changed as it stopped

**Cause.** The new leader had never heard from it, so it assumed that rows of any stream might be waiting there, for 5 minutes.

**Fix.** A drained node stops only once its last report is in the log, and no producer should begin to use a node that is being drained. So for such a node that refuses connections, the leader
goes by the producers that the view has for it. A producer that first uses it in the moment before both it and the leader crash is not waited for, and its late rows are told in notices.

**Test.** `AbsentNodesTest.norIfTheLeaderDiesJustAfterIt`.
