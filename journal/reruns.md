# One way to make a partial again

## The problem

Four mechanisms did work twice: hedges of a hop, spares after a silent combiner, reruns, and heavy reruns. Each had its own timers, from 70 to 500 ms, and its own judge
of a silent node. A replica waited 100 ms before it asked, the entry node kept a table of where each batch had gone, and reruns took turns with live jobs one for one, though a rerun is
up to 200,000 rows and a live job a few thousand. So under overload reruns could outweigh the work that they were meant to rescue.

## What we chose

With a 30 ms deadline, a partial is late far more often than it is lost, so the first request must be cheap. It only asks. The reply travels behind any partial
that was sent, so "idle" with no partial means that it was lost or is with a combiner. Only then does the replica insist.

| Option | Why not |
|---|---|
| The folder ignores requests for batches that it sent in the last 100 ms | A replica whose own loop is behind asks for a partial that is in its own socket, and is sent it twice, just when it can least afford that |
| Pass over any holder that `PeerHealth` finds slow | It counts slow syncs too. Under overload every peer is slow, and each replica would fold everything itself. A holder is passed over only when it is silent |
| A fork's replica fetches the batch and folds it | No large frames, but each of three replicas of each slice would fold the whole stream |
| Name runs by their list of batches, as before | Partials now leave a run as they fill. What a replica still lacks is then a new list, and a second run of the same batches. Runs are found by batch |

## Sending early

The plan was to send a partial whenever it held 50 ms of work. At 13M rows a second that is 25 partials a second from one node. One of 3 MB takes about 40 ms to finish and to merge
three times, so it would nearly double the cost of the storm. A partial therefore also waits until it holds 100 ns of work for each byte that the lane's last ones had.

## Combining

Combiners were a standing role, with acknowledgments, three candidates and timers of 6 and 20 ms, and were used from nine nodes on, however few folded. The tick names each batch's
folder, so the tree can be worked out from it alone. A combiner is then always a node that was alive a moment ago, knows what it is owed, and needs no successor. We grouped by
member id and not by rank among the tick's folders. Ranks would make fuller groups, but would change with every tick, and in the end link every node to every other.

The mail that held other replicas' pieces back by 50 or 100 ms went too. With a 30 ms deadline those replicas would have asked for what was being kept from them.

## What it costs

Three nodes on one 8-core VM, with the driver on another. In the storm at 2M records/s, 2,324 of 52M rows were rerun. At 10M/s, 1% were.

Over both runs a whole second's partial was finished 5.6 ms after its tick came, and had arrived 3.7 ms later. Closing the windows took 23 ms more. In a profile at 2M/s, folding and finishing were 6% of the
nodes' CPU, and at 12M/s 13%. Exact sums are a quarter of that. Keeping a sum in registers through a run of one group's rows would not help, since the storm's rows have no runs.
So we left the inner loops as they were.
