# C30: the majority of a partition can stand still until it heals

**How it showed.** An independent tester of the core cut the leader and one other of five nodes off, link by link. In 6 of 11 tries the other three gave no results and soon refused records. `status` said only that the
windows were behind. Nothing was lost or wrong. With both nodes stopped at one instant, the rest went on in 10 of 10.

**Cause.** A batch is acknowledged once two nodes have synced it, and the voters agree only on its place. A node that has lost all but the leader still gets those two copies, and the leader still commits the tick. If the leader
is then cut off before anyone has fetched the batch, every shard waits for it. The windows fall behind, so records are refused. `StaggeredPartitionTest` stages this.

**What changed.** A node whose search for a batch fails while a holder is down now tells `status` the stream, an offset and the nodes to bring back.

**Still open.** The majority cannot go on without acknowledged records, so only more copies before the acknowledgement would help.

| Way | Why not |
|---|---|
| Three syncs in a cluster of five. With it the test passed | Two nodes that outlive a rack of three then took no records (`RedundancyTest`). Every acknowledgement waits for the slowest of three disks. And from six nodes on, three holders can be on the smaller side |
| Copies on most voters | It would close the gap at any size, but five nodes would carry all records |
| Refuse records on a node that reaches few others | Not tried. It takes a timeout to find that out, so the gap would only be narrower |
