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

## What cannot be fixed

If the list names none of the nodes that still have data, and none of those reaches a founder, then the founders' command lines, disks and messages are exactly those of a first start.
Any rule that waits there also never founds a cluster. `SecondFoundingTest.andForThoseThatTheyWereNotToldOf` has it as a known bug.

| Idea | Why not |
|---|---|
| A flag or a command that says "this is a new cluster" | A flag stays in the unit file, and is there again when the disks are not. A command breaks every deployment that starts by itself, and a script would run it again just the same |
| Listen for longer | The others may be down for any time |

## The tests

`SecondFoundingTest.emptyFoundersWait...` with 4, 6 and 9 nodes, `aWaitingFounderSaysForWhom`, and `ClusterFileTest`. `aNodeWhoseVotersHaveFoundedAgainStops` now uses a node that the founders were not told of,
since they no longer found again otherwise.

At first the 503 named every node that had yet to agree, so each ordinary first start reported a problem for a moment. `RaftConsensusTest` caught that.

## The cost

A new cluster whose list names four nodes, or more than five, forms only once all of them run.
