# E32: after a stall of over 10 s, `kafka in` came back too late for the hold

**How it showed.** An independent tester of the clients paused a cluster for 10.2 s, with the broker 40 ms away over TLS. Eleven windows were missing and two were short, with no mark.

**Cause.** A read gave up after 10 s, and the connector then started afresh: a second of sleep, new connections to Kafka, and a second of standing by for its own last write. The hold ended 3 s after the stall.

**Fix.** A failure of the cluster's that may pass is retried after 0.2 s with the same consumer. A copy does not stand by if the last write is its own.

**Dropped.** Reads with no time limit would leave the log silent for as long as the cluster is away, and would do nothing for a write that gives up.

**Test.** `KafkaInTest.aReadThatTheClusterLeavesUnansweredCostsNoFreshStart`.

**Cost.** None.
