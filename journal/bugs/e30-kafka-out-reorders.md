# E30: `kafka out` put a query out of order when partitions were added

**How it showed.** The manual said so, and a review of the manual for unmarked wrong answers picked it out. After a partition was added, an alarm's `cleared` could be read before its `raised`.

**Cause.** Kafka chose each row's partition by hashing the query's name over the present count.

**Fix.** The connector hashes a query's name in the same way once, and stores the partition beside its cursor, in the transaction that writes its first rows.

**Test.** `KafkaOutTest.aQueryStaysInItsPartitionWhenOthersAreAdded`.

**Cost.** One more entry for each query in the cursors' topic. Added partitions get only new queries, from the connector's next start.
