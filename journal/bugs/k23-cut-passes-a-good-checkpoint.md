# K23: the cut passed a good checkpoint

It was on the first list of known bugs.

**How it showed.** By reading. The cut waited for a third replica only while its checkpoint was under 20 s old. A large shard saves less often than that, so it often had only two usable copies.

**Fix.** It waits five minutes, which is longer than the gap between the largest checkpoints. While any node's disk is short, or its tables or catalog are over half of their share, it waits 20 s as before.

**Test.** `ForkTest.theCutWaitsForAThirdReplica...`.

A replica that is down is [waited for too](l9-old-disk-beside-a-lost-one.md#a-replica-that-is-down), where another node can take its place.

**Cost.** One stuck replica can put off expiry by five minutes.
