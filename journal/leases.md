# Giving windows under a lease

## The problem

Since [L3](bugs/l3-stop-takes-back-windows.md), every window waited for a round through the log, so that no stop could be dated before it. In the storm that took 27 ms, at the busiest moment of each second. Each layer of queries paid it again,
and every replica made a submission for every step with windows. The floor is no wait at all.

## Why the reach cannot simply be raised ahead

The reach says two things: that nobody has given more, and that every step up to it can be done. A reach that is logged ahead keeps the first and loses the second. The step that is too large for any node always lies just inside it,
so its query could never be stopped.

## The choice

The two are kept apart. The reach is still told afterwards. Ahead of it, each start of a node logs a lease on the next second, and renews that every 400 ms. Three facts make it exact.

- A query is stopped in the past only once it has been split off its founding shard. Every holder renews as soon as it sees a split, and tells what it had given. From then on the fork is as it was before leases.
- A holder that dies first leaves its lease in doubt. A query that is given up is then stopped after the lease's end, and its fork works out those windows.
- Only small steps are given under a lease, of a quarter of the state and a fifth of the results that can stop a query. So a step that is stopped for its size was given by nobody, dead or alive. A node with under half of a dead holder's heap cannot reason so, and must do the step.

Forks still wait for the log, since their queries can be stopped where they are.

| Not taken | Why not |
|---|---|
| Tell the reach after a split, with no lease | This was L3's first fix. A node that died long ago would leave every later split in doubt |
| Sync the reach to the replica's own disk | A sync in each tick, behind the log's, and the disk may be lost with the node |
| Write it there without a sync | It would outlast a crash and not a power cut, so the node would have to tell those apart, and an old copy of its folder too |
| Give up the windows in doubt after three crashes | Three kills in a replay would take back a window |

## What it gained

In the storm at 2M records a second, `released` now equals `closed` at the median and at p99, in every lane. In the simulator a layer takes one tick.

## What it costs

A bug that ends the node in a query's step leaves that very step in doubt. `DROP` used to be enough. Now the fork is held after eight starts, and `accept-loss` ends it. We chose that over taking back a window.
The same goes for a query that takes hours for one step, if a replica happened to die in the second before it was split off.

An idle cluster makes two and a half submissions a second for each node that has replicas.

## Tests

`LeaseTest` cuts every node's power from 0 to 440 ms after a window is given, so before, during and after the renewal. It then kills them until the dropped query is taken for the cause. The planted bug `forget-lease` shows that it needs the lease.
