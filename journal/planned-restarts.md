# Planned restarts

## The problem

A rolling restart delayed results for longer than a kill did. A dead node refuses connections, so trying it costs nothing. A restarted one listens again within two seconds, and is then cold for 25.

- All its subscribers moved at once, and the other nodes took over a second to open so many. About 200 clients then connected to the restarted node, and stayed there for 6 s.
- The client sent it copies of slow requests. One reply made it count as well, so it got more, and every window waited for its cold folds.

## The design

On SIGTERM a node closes its listener, answers the records that it has, and cuts off its subscribers 5 ms apart, within 3 s. It stores and folds meanwhile, so its batches need no reruns.

The client calls a node *returning* from a missed probe until a probe says that it is ready. It sends that node nothing while another may serve.

The node could have refused clients until it was ready. We did not do that, since a client with one URL would then have had nothing for 25 s.

## Measurements

`python3 -B -m experiments.beside_storm restart --rate 2000000 --warmup 5 --seconds 100` restarts each of three nodes, which share 8 cores, under 40,000 queries. No window was wrong or missing.

| The worst second's p99, in ms | First node | Second | Third |
|---|---|---|---|
| Before | 425 | 1,191 | 6,623 |
| After | 387 | 333 | 443 |
| After, a second run | 735 | 497 | 863 |

The two changes were measured only together. The worst seconds now come during the restarted node's warm-up, which here shares cores with the others. Windows around each restart are still marked, as after any absence of a node.

The whole of `python3 -B -m promises roll` has since been run only on overloaded cores, at 100,000 records a second. All 935,711 windows were right. It failed the bound, with the driver itself 85 s behind, so it is still to be run on a quiet machine.
