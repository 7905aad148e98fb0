# Delay through failures on 24 machines

## The problem

The aim is that no second's p99 passes 300 ms when one of 24 machines fails at 10M records/s, or 500 ms for the leader or a rack. It had not been
run, five local nodes gave 0.3 to 1.5 s, and three healthy storms of four had stalled for no known reason.

A result's delay is its wait after the window's end, plus the slowest acceptance in its newest slide. So a fault is paid for twice, and what it costs
depends on where in the second it falls. We struck at 0.5, 0.85, 0.9, 0.97 and 0.02 s, and chose the node that was taking the most records. Each
run gave the longest wait and the longest ack of every 100 ms. Temporary log lines timed every rerun, slow request and moved subscription.
Figures below are single runs, on four-core VMs that differ in speed by about two times.

## Two stalls of healthy clusters

| Seen | Cause | Change |
|---|---|---|
| 0.6 to 1.6 s, about 8 s into the storm | The first run on a cluster never had it. Each run drops its 40,000 queries, and two minutes later one cut of the log expired them all, on every node's loop. A second run that we started later stalled at second 18, as that predicts | The leader names 1,000 at each review, in `QueriesExpired` |
| With `--shuffle`, acks fell 10 s behind in the calm, on idle nodes | The cold start left idle connections to all nodes, and they used up a client thread's budget. When its producers gathered on one home, that pool could not grow, and passed 450 requests a second | Idle connections count as spare, and are closed to make room |

We had suspected a split, a checkpoint or a false verdict of slowness, and it was none of those. Expiring a fixed number at each tick needs no new change, but a view that is
restored from a snapshot can order the due queries differently, and voters would diverge. Spreading expiry times by id would keep every dropped query longer.

## One node, or a rack without the leader

| Step | Took | Change |
|---|---|---|
| Its subscribers move | 200 to 250 ms after the last line, then 20 to 100 to resume | They leave when progress is 75 ms overdue and nothing else has come for as long. At 50 ms, the rush after an election sent over 100 away from healthy nodes. Faster heartbeats or probes would cost every healthy subscription |
| Its unsent partial is made again | It waited for the second's end and a deadline. Two holders then folded up to 2.5M rows, four runs at a time | A folder that another lane found silent is rerun at once. Each full run goes to a helper of its own |
| The helper fetches the batches | It would have asked the silent node first, for 700 ms | The entry node is asked last, and `AskInTurn` uses `PeerHealth` in place of its own list |
| A stand-in is slow | One busy node held up every shard for 500 ms, since its turn was a second | Three patiences, about 110 ms, while the folder is silent |
| The next replica closes | Half of the feeds followed the third, which waits 160 ms | They follow the second |
| Its requests go elsewhere | Three usual replies, 55 to 75 ms | Two. With `pausing-nodes` the worst 5 s went from 377 to 295 ms, at 1.8 |
| All of this runs for the first time | Not measured apart | The warm-up freezes its nodes in turn |

A paused node cost 339 ms before, and 179 to 267 in five faults after. Racks cost 218 and 265.

Letting a home keep requests up to 32 ms, in place of 16, made fewer folders: in `shifting` at 24M/s the median second's p99 fell from 243 to 177 ms. But one node then took 6.5M of 10M records a second,
and all that is rerun if it fails.

## The leader

| Found | Change |
|---|---|
| Most elections came after 190 to 240 ms, not 100. Any long stall, such as a paused node's own, made the voters wary for a minute | Only stalls that patience would have outlasted count, up to 300 ms |
| Voters stood together. Three failovers of about twelve needed two or three elections, and one took 320 ms | A voter gives way to a rival's trial, once in a silence. In the simulator the worst of 100 went from 170 to 138 ms |
| Requests pile up, and clients open thousands of connections. Some subscriptions then waited a second for a dropped request to connect | A feed that is resuming gives up on a node that has not taken its connection |
| In the simulator, a leader that restarted and won again made no tick for 1.6 s. It knew no voter's clock, and the voters, seeing the same leader, were sending their reports round each other | Voters report at each new term. Our first fix made the seed pass, but a test that swept the time of the restart still failed |
| While there was no leader, every node looked silent, answered its probe, and looked silent again, and each time its requests were copied free of charge. With fake nodes, an outage of 250 ms added 410 to 640 copies to about 700 requests | A node that has just answered a probe is neither silent nor worth a copy: 150 to 350 |
| Folders that were lost with the leader were found only once ticks resumed | While ticks stall, replicas ask every folder. In the simulator the second's result came after 1 ms, not 152 |

The ack that once took 10 s after a rack was lost is explained in [homes.md](../homes.md). In over a dozen losses of a rack here, no ack took a second.

## A node's return

| Found | Change |
|---|---|
| After a pause of 3 s, its replicas had 25M to 37M rows folded again, most within half a second. The helpers then paused for 40 to 70 ms, over three seconds, and a second cost up to 369 ms | A node that has had no tick for 1.5 s asks for no rerun for 3 s, unless nobody had ticks, and takes the others' checkpoints. It is ready about 1.5 s later |
| Every restarted node was called slow while its warm-up filled its cores, and some for long enough to lose their shards | It is not judged until it is ready, or for 30 s |

## Elections on a host that steals time

There were none in three `pausing-nodes` runs. In a 30-minute storm on six machines that lost up to a third of a core to their hosts, there was one for each of the leader's 14 deaths, and
no other. Registering 40,000 queries in one tick caused up to eight, before such requests were applied in instalments.

## Limits that the manual leaves out

- A node is slow when a message through it takes 20 ms more than three times the median node's, and a sync counts a quarter. A replica trails when it is 400 ms later than twice the best.
  Each node also passes over any peer that takes 30 ms longer than twice the usual round trip.
- A client that ignores `Next-Node` is served where it entered if that is one of its tag's first three homes. One with no `Producer-Id` is passed on only when the node is busy.
- Damage is looked for early: voters check both copies of each Raft file, records, ticks and results are reread in the background, and checkpoints are rewritten every 10 s.
- A node that starts with under 4 MiB free first deletes its `ballast` file, and what failed writes left. It is not ready until it has room for a checkpoint.
