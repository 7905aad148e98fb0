# G52: `kafka in` forgot that a topic had been compacted

**Found by** a model reading [the check for restores](kafka-in-misses-a-restore.md). Another then showed it on a real broker.

**How it showed.** A topic was compacted while its connector was away, and then got the policy `delete`. The connector stopped, and said that Kafka had been restored.
Had its last message survived, it would have passed the holes in silence, though they held a stream's rows or a table's tombstones.

**Cause.** Three checks each asked for the topic's present policy.

**Fix.** `CompactedOffsets` answers for all three. It looks at the policy every 2 s, and stores where each partition ended when compaction was first seen to be off.
A policy that comes and goes while no connector runs leaves no trace in Kafka but holes, which look like those of transactions.

**Tests.** `KafkaChangedTopicsTest.whatWasCompactedUnderAnEarlierPolicyIsNoRestore` and `butAStreamIsToldOfIt`.

**Cost.** One position for each partition of a topic that has been compacted. A stream's connector now asks for the policy too, unless that is denied.
