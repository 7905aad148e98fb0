# G64: the index of a Kafka backlog could grow to three times its limit

**Found by** a model that checked a suspicion that the index's size was checked only after a read.

**How it showed.** In a model of the topic, every key came back to a partition. The index took 66 kB where it might take 20 kB. Its limit is a third of the heap, so that is all of it.

**Cause.** Such keys' lists of messages were all made at once, when the look ended, and counted only then. One read does pass the limit too, but by less than its own messages take.

**Fix.** A list counts from when the key is known to need one.

**Tests.** `MovedKeysTest.keysThatAllComeBackKeepWithinTheMemory`. Every case of that class now checks the limit, also after messages have passed.
