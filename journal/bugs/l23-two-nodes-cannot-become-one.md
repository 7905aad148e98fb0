# L23: a cluster of two cannot go on with one

**How it showed.** An independent tester of the operator's tools shrank a cluster as the manual said: stop a node, and declare it lost. Three became two. At the next step every request got 503, until the stopped node
was started again. Nothing was lost.

**Cause.** A change of voters needs a majority of the old ones, and one of two is none. Declaring a node lost never lowers that bar.

**Fix, for a planned shrink.** One of two working nodes may now be drained, since there is no fault tolerance to end. The vote is handed over while both run. A node that is gone is started empty at its address and then drained,
and the 503 of `declare-lost` says so. `TwoNodesTest` has both ways for either node, and a partition in which each is told that the other is lost.

**Still open: the declaration alone.** `AwkwardNodesTest.oneOfTwoNodesCanBeDeclaredLost` shows it. Letting the declaration lower the bar is easy, and was not done: the two halves of a partition could then each be told that the other is lost, and both would
acknowledge records. Today a mistaken declaration costs nothing.

No rule can serve both nodes. Each must act on what it sees, which is the same whether the other is dead or cut off. So if either would go on alone, both would in a partition. A rule for one of them is possible, and was not built:

| Who may go on | Why not |
|---|---|
| The first in the list of voters | The other can become the lone voter by an entry that the first never gets, so the right would have to be handed over in the log |
| The last leader, until it votes or restarts | It is safe, but an operator cannot choose which node dies, so the way above would be needed as often as not |
