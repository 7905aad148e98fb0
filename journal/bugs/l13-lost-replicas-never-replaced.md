# L13: a shard that lost its three machines kept one replica for good

## How it showed

An independent tester of operations killed a partition's three nodes of eight, declared them lost and accepted the loss. Results went on, but from one replica beside the three dead ones.
The cluster was never ready again, and no record expired. Reading a fork's lost results gave 503 for good, and not `data_lost`.

## The causes

| Cause | Fix |
|---|---|
| A replica is removed only once two others hold the shard, and none was added beyond a fourth. So with three of the four gone, nothing moved. No data need be lost for that: two replicas and then their newcomer are enough | Another is added whenever fewer than two are not gone |
| The one to remove could be a draining node that held the shard, which then left too few | Those that are gone leave first |
| Reads and copies of results waited for every replica to say that it lacked them, even one that was written off | `ReplicaRead.replicasOf` leaves those out |

My first fix struck written-off replicas from the layout at once. `NamedLossTest` has one that returns, and is then still wanted as a replica. They now leave as any other does.

## The tests

`LostReplicasTest`, for a founding shard, a working fork and a finished one, and with nothing lost.

## The cost

A partition can for a while have more than four replicas, of which at most four run.
