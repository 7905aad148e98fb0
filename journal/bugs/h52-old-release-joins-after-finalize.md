# H52: a node of the older release joined after the upgrade was finalized

**Found by** a model testing the operator's tools.

**How it showed.** A host was down during an upgrade, so it was declared lost, and the upgrade was finalized. It then booted with 0.4.0. The leader took it back and gave it shards, though it understood nothing that it was sent.
The cluster was not ready for as long as it ran, and a producer that tried it had every window marked.

**Cause.** Only the receiver that was too old checked the level. Its own frames were still taken.

**Fix.** A connection's greeting gives its build's level. Once the cluster has begun a higher one, its frames are dropped, so the node stays lost. Both ends log why.

**Test.** `PeerNetworkTest.aBuildThatLacksTheClustersLevelIsNotHeard`, and the tester's script on real nodes of both releases.

**A lead that was ruled out.** A tester still saw 19 of 19 windows marked beside such a node. Any absent node whose port opens again is waited for, since rows may lie in its sockets.
On real nodes that marked 41 windows of a second, and none of the next 37, though the old node ran on.
