# Y7: on large fleets the lead never settles, and nearly every window is marked

**Found by** a model testing 0.6.0 on fleets.

**How it showed.** On 1,008 nodes, twelve to a four-core machine, the lead changed 74 times in 8 minutes. 98% of windows were marked, from before the load began. 48 machines changed leader 24 times in 22 minutes.

**Cause of the changes.** Four rules each moved the lead for a trouble that the successor had too. [The design](../steady-lead.md) has them, with the fix and its costs.

**Causes of the marks.** The leader now logs the signs of each stall. Twelve such nodes on three cores showed two causes, and a run of 240 nodes on 48 machines showed the same signs.

1. While small nodes take in 40,000 queries, the ticks stop again and again for 0.4 to 2 s. Stalls under 2.5 s apart count as one, and marks last for as long again. So a minute of registering marked the next minute of a stream that had never had a record.
2. Under load those machines' cores were full. Nodes stood still, and requests took over 0.45 s. Those marks are true, and the contract asks for them.

**Fix.** From level 10, a stop of the ticks of up to 2.5 s begins a stall of its own, for a stream that has had no record and that no node serves. Any producer that had come between two stops would be served. Longer stops still add up, since a request may then have failed unseen.
After 15 stops of 1 s, marks last about 3 s, where they lasted 29.

**Not done.**

| Option | Why not |
|---|---|
| Mark nothing for such a stream | Its first request may lie unread through a stop, and a stall of the cluster must mark the windows that it may have changed |
| Count only the stalled part of a chain of stalls, for every stream | Between two signs a refused producer may be waiting to try again, so the gaps are not known to be free |
| Call only a longer pause of a serving node a stall | Its windows would have to stay open for that long, and a pause of 0.35 s does move rows between windows of a second |

**Open.** The fix has not been run on 1,008 nodes. Registering still stops the ticks on crowded hosts, so a load that begins within 3 s of it is marked. Among a thousand serving nodes, any one's full collection marks the stream.

**Tests.** `SteadyLeadTest`, `CommonStallsTest` and `StopsBeforeAnyRecordTest`.
