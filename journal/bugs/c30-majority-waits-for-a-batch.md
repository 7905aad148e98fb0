# C30: the majority of a partition can stand still until it heals

**How it showed.** An independent tester of the core cut the leader and one other of five nodes off, link by link. In 6 of 11 tries the other three gave no results and soon refused records. `status` said only that the
windows were behind. Nothing was lost or wrong. With both nodes stopped at one instant, the rest went on in 10 of 10.

**Cause.** A batch is acknowledged once two nodes have synced it, and the voters agree only on its place. A node that has lost all but the leader still gets those two copies, and the leader still commits the tick. If the leader
is then cut off before anyone has fetched the batch, every shard waits for it. The windows fall behind, so records are refused. `StaggeredPartitionTest` stages this.

**What changed.** A node whose search for a batch fails while a holder is down now tells `status` the stream, an offset and the nodes to bring back.

**Fix.** Where five nodes vote, an acknowledgement also waits until a third holder has the batch in memory. If the two syncs come first, a fourth node is sent a copy at once, and the first of the two to answer counts.
The wait is waived only if every other node that can be tried has refused, or is down by the log's word.

Acknowledgements on five simulated nodes, with a request of 2,000 rows every 7 ms. Each cell has the mean and the p99 in ms, and the MB sent in all:

| One holder is | Two syncs alone | Wait for the third | A fourth after 3 ms | **A fourth at once** |
|---|---|---|---|---|
| Healthy | 20, 32, 56 | 20, 32, 55 | 20, 32, 55 | 20, 32, 55 |
| Paused | 19, 32, 44 | 20, 65, 44 | 20, 32, 44 | 19, 32, 44 |
| 12 ms further away | 19, 32, 56 | 29, 57, 57 | 22, 55, 59 | 19, 32, 59 |
| Stopped for 40% of the time | 19, 32, 56 | 31, 57, 69 | 20, 49, 59 | 19, 32, 59 |
| On a disk of 200 ms | 19, 31, 56 | 19, 32, 55 | 19, 32, 55 | 19, 32, 55 |
| Like all others, behind 0.1 to 5 ms of jitter | 44, 65, 56 | 51, 65, 55 | 51, 66, 66 | 51, 65, 62 |

**A wrong guess.** At first only a prompt node could be the fourth. But a node is often left out of the first three because it was lately slow, and an acknowledgement then took 950 ms.

| Other way | Why not |
|---|---|
| Three syncs in a cluster of five | Two nodes that outlive a rack of three then took no records (`RedundancyTest`). Every acknowledgement waits for the slowest of three disks |
| Copies on most voters | It would close the gap at any size, but five nodes would carry all records |
| Refuse records on a node that reaches few others | Not tried. It takes a timeout to find that out, so the gap would only be narrower |

**Cost.** Two small messages for each batch. With five real nodes on three busy cores, 5 to 7% of batches had the two syncs first, and so get a fourth copy. A node that reaches only one other now
refuses records. Peak rates on many machines were not measured again.

**What remains.** Three holders can be cut off together from six nodes on, and two where only three nodes vote. `status` then names them.
