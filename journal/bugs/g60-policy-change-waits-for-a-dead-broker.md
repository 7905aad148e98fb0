# G60: a change of policy held `kafka in` up while a broker was down

**Found by** a model that read the fix of [G52](g52-topic-is-compacted-no-longer.md), which caused it, and tried it with a broker down.

**How it showed.** A topic stopped being compacted while one of its partitions had no leader. The connector then read none of the others, and timed out again and again.

**Cause.** It asked where every partition ended, which only a leader can say.

**Fix.** It asks only of those that have one. The others count as compacted until they do.

To look at the policy less often than every 2 s was rejected. Nothing else shows a policy that comes and goes, and the connector asks for the topic's partitions at least as often.

**Test.** `KafkaOutageTest.aPolicyThatChangesWhileABrokerIsDownHoldsNoOtherPartitionUp`, which then takes both brokers down.
