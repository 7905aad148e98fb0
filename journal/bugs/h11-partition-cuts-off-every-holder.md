# H11: a partition cuts off every holder of a batch

**Found by** a model testing faults. The majority gave no results and soon refused records, until the partition healed. Nothing was lost or wrong.

**Cause.** Windows cannot close without an acknowledged batch. Only with five voters does an acknowledgment wait for a third holder, so with three voters two nodes can have the only copies.

**Tried and undone, for two nodes.** Awaiting a third holder from four nodes on made `StaggeredPartitionTest.theMajorityOfFourGoesOn` pass. A model reviewing it showed the price: with one node of four down and one link cut,
both ends of that link refused every record for as long as that lasted. A node that reaches only one other must either refuse, or acknowledge what only those two have. So the test is still marked.

**For three nodes, no placement that scales can help.** Any three of five voters can be the side that goes on, and they alone. So every three voters must include a holder, which means that three voters hold every batch.
No other placement will do: if at most two voters hold a batch, cut the other three off from everybody. The five voters would thus each take in three fifths of all records, however large the cluster, and adding nodes would add no room or rate.
Asking only that a side with most nodes goes on is worse, since half of all nodes must then hold each batch. So a cluster that spreads its records cannot avoid this wait, and `status` names the nodes to bring back.
