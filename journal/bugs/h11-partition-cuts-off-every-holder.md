# H11: a partition cuts off every holder of a batch

**Found by** a model testing faults. The majority gave no results and soon refused records, until the partition healed. Nothing was lost or wrong.

**Cause.** Windows cannot close without an acknowledged batch. Only with five voters did an acknowledgment wait for a third holder, so with three voters two nodes could have the only copies.

**Fix, for two nodes.** From four nodes on, a third holder must have taken the batch, however many vote. `StaggeredPartitionTest.theMajorityOfFourGoesOn` shows it.
The third's disk is not awaited, so this costs nothing while it answers. If two nodes of four fall silent at once, acknowledgments wait until the log calls both down.

**Still open, for three.** `theMajorityOfSevenGoesOn` is marked. Any three of five voters can be the side that goes on, and they alone. So every three voters must include a holder, which means that three voters hold every batch.
No other placement will do: if at most two voters hold a batch, cut the other three off from everybody. The five voters would thus each take in three fifths of all records, however large the cluster, and adding nodes would add no room or rate.
Asking only that a side with most nodes goes on is worse, since half of all nodes must then hold each batch. So a cluster that spreads its records cannot avoid this wait, and `status` names the nodes to bring back.
