# Homes: routing requests by their keys

## The problem

Folds were routed after the tick, to whichever node had least backlog. Every node that folded then saw every key, and shipped a partial for each:
a second of storm made 59 MB of partials on 24 folders, and 5 MB when each region stayed on one. A crew kept the folders few, at the price of
a hop for every batch, 12 ms of gathering, hedges, and thresholds at 12, 32 and 64 nodes.

## The decision

Route the request, and let the node that takes it fold it. `docs/routing.md` has the rule.

| Choice | Instead of | Why |
|---|---|---|
| The tag hashes every constant integer or text column | Asking the catalog for an indexed one | No coupling to the engine, and a constant `version` column cannot hide `region`. A tag that differs at the next look counts as none |
| Nodes remember a producer's tag | The client echoes it | Plain clients gain too, and there is one header less to trust |
| A new producer starts where it entered, and climbs | Sending it to the first home | One rule for newcomers, hedges and recovery. It costs a few seconds of wider spread |
| A client says that it follows advice | Inferring it from ignored advice | Requests in flight, and a producer that climbs back, look the same as ignoring |
| An answer carries the delay of the node that took the request | The child's own | A child that spills is busy, though its subtree has room. The threshold would have tripled at each level |
| The delay leaves out the wait for a tick | The whole finishing time | A stalled leader would make every node spill |
| Plain producers stay at a tag's first three homes | Always passing them on | In a three-node cluster a second node's failure would cost them 503s, to save half of few partials |

A node that passed a request on does not hedge it. The second run would answer `duplicate: true` to a client's first try.

## The ack that took 10 s

It came after a rack was lost. The client allowed a request three attempts at once, each with a 10 s timeout, and chose stand-ins from consecutive
URLs, which tend to share a rack. When all three went to dead machines that had not yet been found silent, nothing more could be tried until one timed
out. Attempts at silent nodes no longer count. `ProducerTest` has the case. The cause was read from the code and reproduced with fake nodes, and the
original run was not repeated.

## What the runs showed

- **A slow link hid itself.** From behind it every peer looked late, so the home kept its producers for 1.9 s, until the leader degraded it. What all peers
  seem to add is now taken off. Producers then climbed back to it, so a node that spills is left alone for ten times its delay.
- **Three nodes gain little.** At 2M/s on five shared cores, one run each, the default used 4.17 cores with a median of 161 ms, and `local` 4.35 and 180.
- **Pinned producers load their two entry nodes.** In `shifting` on 24 machines those nodes passed on nine tenths of the storm, and made nearly all the few refusals. No rule in
  the cluster can spare a node the reading of its own sockets.
- **A spill starts slowly on purpose**, and that is the likely reason why the longest delay at 300 simulated nodes is 340 to 370 ms, where the crew had 160 to 170. Old signals
  change little, which is the point of that test.
- **The request path is not where the CPU goes.** In a profile at 2M/s with few queries, soon after the start, the compiler had 39% of the samples, the compute pool 25%, the loop 16%, HTTP 10%,
  disks 6% and bulk frames 2%. Half of HTTP's was system calls, so it was left alone.

Steady `shifting`, and the 24-machine storm with and without `--shuffle`, were started too soon after registration began. Other drivers failed to subscribe, so those runs are void.

## Ranges of keys

None of the benchmark's other mixes has a constant column, so they had no homes. A producer's tag now falls back on the prefix that all its keys have had. Two ranges that do not overlap never have the same prefix, since each holds its own
prefix's midpoint. One request of a dozen rows often misses a side of that, so the prefix is kept across requests. A counter leaves its prefix, and is ignored from then on.
