# K35: emptied founders founded a second cluster

## How it showed

By reading, on the first list of known bugs. The founders are the first three or five nodes in `--join`. If all of them started empty while the other nodes were down or out of reach,
they founded a new cluster and acknowledged records. The others stopped when they met it, and the two histories could never be joined.

## The cause

The first founder waited only for the other founders. Any other node might hold all that was left, and its silence was taken for absence.

## The fix

- The first founder waits for every node in its `--join` list, up to 16 others, to say that it has an empty folder and knows of no cluster. Its 503 names those that are silent.
  One that has data tells it of the cluster, and the founders then wait for `accept-loss` as any emptied voters do.
- `cluster start` adds to the list every local node whose folder has been in a cluster. Before, it named only the founders.

## Nodes that the list does not name

If the list names none of the nodes that still have data, then the founders' command lines, disks and messages are exactly those of a first start. So it is when every volume fails to mount.
Only an operator knows which it is. Unless all are on loopback, nodes with `--join` now found nothing until `millrace init`.

- The node that gets the request asks the first founder, which founds at once or says what it lacks. The command does the retrying. No node keeps the order, so one that came too early cannot act after a later loss.
- The first founder answers before it founds, since a node outside a cluster drops the replies of one inside it.
- `cluster.json` records that its nodes have been founded. Until then `cluster start` lets them found unasked, which needs no request and survives a failed first start. Afterwards they wait for `init`.

| Idea | Why not |
|---|---|
| A flag that says "this is a new cluster" | It stays in the unit file, and is there again when the disks are not |
| Listen for longer | The others may be down for any time |
| `init` on loopback too | Every example and test would need it, and no deployment is there |

The nodes of a warm-up found unasked, though on a secure node they listen on its own host. At first they too waited for `init`, which left such nodes cold.

A script that runs `init` at every boot undoes the protection, and the manual says so.

## The tests

`SecondFoundingTest.emptyFoundersWait...` with 4, 6 and 9 nodes, `aWaitingFounderSaysForWhom`, and `ClusterFileTest`. `andForThoseThatTheyWereNotToldOf` and `InitTest` fail if nodes found unasked. `aNodeWhoseVotersHaveFoundedAgainStops` now uses a node that the founders were not told of,
since they no longer found again otherwise.

At first the 503 named every node that had yet to agree, so each ordinary first start reported a problem for a moment. `RaftConsensusTest` caught that.

## The cost

A new cluster whose list names four nodes, or more than five, forms only once all of them run. A deployment on many hosts has one more step.
