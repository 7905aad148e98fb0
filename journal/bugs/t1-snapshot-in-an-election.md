# T1: a snapshot in an election stopped a node that ran with assertions

**Found by** a model that ran the tests with real processes again and again under load.

**How it showed.** `ThrowawayClusterTest` once counted 118 queries where it wanted over 1,000. The load had ended early since a node had failed, and the count's assertion hid that failure.
586 short runs of the load showed nothing, since they ended before its first fault. Longer ones on a starved machine showed "trying to apply log entries in role: CANDIDATE" about once in 80. That the test met the same failure is inferred.

**Cause.** MicroRaft asserts that it is asked for no snapshot while it is a candidate. The warm-up, the scrub and a full log could each ask then. Tests run with assertions, and the launcher does not.

**Fix.** A candidate takes no snapshot, and is asked again later. The test now reports a node's failure first.

**Test.** `SnapshotInElectionTest`.
