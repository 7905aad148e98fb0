# L23: a cluster of two cannot go on with one

**How it showed.** An independent tester of the operator's tools shrank a cluster as the manual said: stop a node, and declare it lost. Three became two. At the next step every request got 503, until the stopped node
was started again. Nothing was lost.

**Cause.** A change of voters needs a majority of the old ones, and one of two is none. Declaring a node lost never lowers that bar.

**Still open.** `AwkwardNodesTest.oneOfTwoNodesCanBeDeclaredLost` shows it. Letting the declaration lower the bar is easy, and was not done: the two halves of a partition could then each be told that the other is lost, and both would
acknowledge records. Today a mistaken declaration costs nothing. The safe way is to hand over the vote while both run, which is a drain that the cluster refuses below three nodes. The manual no longer offers the last step.
