# Stolen time on one machine, and the trace of slow seconds

On real fleets [the last machine is one that loses time to other guests](where-the-time-goes.md). No scenario had such hosts: `slow-nodes` slows a fixed tenth that no producer uses, and `pausing-nodes` stops each node for about 2% of its time.

## The scenario

`stolen-time` has one thief for every ten nodes. A thief stops its node for 10 to 100 ms, lets it run for 10 to 100 ms, and goes to another after 1 to 5 s. It spares no role.

- **Signals, not a quota or a busy neighbour.** A CPU quota has a fixed period and needs root. A competing process gives slices of a few milliseconds, which the fleets' were not. A stopped process differs from a stopped host in one way: its kernel still acknowledges packets and finishes writes.
- **The default client.** The other scenarios turn its spreading off. The fleets ran the plain storm, and this is meant to stand for them.
- **Marks fail it,** as they do on the fleets, since no slice is long enough to be a stall.

At e033e760, 12 one-core nodes on a busy machine, with 20,000 queries at 2.5M/s, gave 1,003 ms for the storm's worst 5 s and 2,511 for the calm's, with most windows marked. 300 real machines gave 911 and 1,447.

## The trace

| Way | Verdict |
|---|---|
| An id and stamps that travel with each request and partial | Exact, but it changes every message on the hot path, and needs a level |
| More histograms | They say how slow, and never which node or peer |
| **Each node keeps its slowest work of each kind in each second, with the peer that it waited for** | Chosen. It costs one map lookup for each batch, and nothing is sent until someone asks |

The benchmark joins the nodes' pages by second, after the load. So a line is the slowest of its kind, and two lines need not be the same request. In the run above, the worst second had a batch that took 289 ms, of which 178 came after its copy, and a shard whose last partial came at 381 ms though the last fold had ended at 91.

A shard's `last partial` is the last that its node received before it closed, which may have been for another of the node's shards. Time in a socket, or in passing a request on, shows only as the difference between the slowest ack and the slowest batch.
