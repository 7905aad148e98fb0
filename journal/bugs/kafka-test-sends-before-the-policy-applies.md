# A Kafka test sent a message before its broker's new policy applied

`KafkaOutageTest.aPolicyThatChangesWhileABrokerIsDownHoldsNoOtherPartitionUp` failed once in a full check, at ba9c9fbe8. The broker refused the test's own message: "Compacted topic cannot accept message without key".
The test had waited only for the controller's answer to its change of policy, which comes before the broker applies it. The product had no part in it.

The message now has a key, which both policies take. Sending it again until it is taken would have been a retry. No assertion changed, and the change has had no independent reading.
