# Failing over within 300 ms

## The problem

With five nodes on 16 cores at 10M records a second, a killed leader cost 0.8 to 2.5 s, and a pause 2.7 to 6.5 s. Nobody had traced why.

A result's delay is its wait after the window's end, plus the slowest acceptance in its newest slide. A healthy second takes about 60 and 35 ms of those. A client needs about 60 ms to find that a node is
silent, and an election after a silence takes 120. So the floor is about 160 ms for most nodes, and 220 for the leader.

## How it was traced

A scratch build logged each node's state ten times a second, each rerun, each moved subscription, and every attempt of each slow request. The last was the most useful, since each wait has a length of its own.
The [simulated storm](simulated-storm.md) got the same lines, and counts of messages by kind. Several changes went in together, so most rows below give the wait that was seen, and not a gain measured alone.

## What was waited for

| Wait | Seen | Change |
|---|---|---|
| Windows stayed open for any silent node | 280 to 330 ms | [Its producers vouch for it](#who-may-hold-a-window) |
| Any stall of a voter, such as at registration, doubled the timeout for a minute | Ticks stopped for 219 ms | It does so for 10 s. They stop for 117 to 148 ms |
| A leader whose process had ended was waited for | The whole timeout | A refused connection ends the wait. That halves it in the simulator. A real node closes its sockets only 50 to 100 ms after SIGKILL, so it gains far less |
| A request had been passed on to a frozen node, or its own connection had stalled | 600 ms; 200 ms | The client copies what its node has passed over. On 100 simulated nodes with stalls, seconds went from 333-495 ms to 216-345 |
| A relay's connection had stalled | 200 ms for 16 nodes | Batches and vouches also take a second way: 164-281 ms in the same run |
| In an election every node seemed silent or overtaken, so producers moved. Each move waits for a reply | Acks of 400 to 600 ms on full cores | A suspicion moves nobody until a probe is 40 ms overdue. A copy that wins narrowly blames no node |
| Subscribers waited for a heartbeat | 175 ms | 100 ms, if the node has also left the client's requests and a probe unanswered |
| A returning node's replicas asked for reruns after a fixed hold of 3 s | 5M rows at once | A replica that is returning or new takes a checkpoint whenever that is cheaper |
| A lost relay's children turned to an idle neighbour, and a new leader restarted their patience | 245 ms without ticks | They turn to relays in other racks. With the leader's rack lost on 300 simulated nodes, 539 ms became 449 |
| A batch looked for another holder in a new rack, which was the dead one | 130 ms a batch, and up to 1.5 s by the code | It avoids the racks of holders that are silent. With one of three sites lost on 48 simulated nodes, no copy then took 60 ms |
| A request's copies went from one dead node to the next | 120 ms each | They go to a node that has served a later request |

## Who may hold a window

A pause of 200 ms and a death look the same for 200 ms. So one of three things must give: the delay, the marks of a healthy run, or the mark on a stall's first window.

| Option | Why not |
|---|---|
| Call 120 ms a stall | Among 300 virtual machines, one is always pausing for that long |
| Never hold | The first 0.35 s of every stall would be unmarked, also for a producer that knows one node |

The question that matters is whether rows wait for the node, and the leader can often answer it. It sees every request's number. If each producer that the node expects has got a later request through, with no
number missing, none has anything stuck there. That holds the windows for 0 to 20 ms when a node other than the leader is lost. A producer that knows one node, sends seldom or has no id gets the old rule.

The first version let a producer that knew only the leader go unmarked, since a successor applies the last proposals late and took them for news. It also missed a producer that the leader had only just met. `SilentNodeTest` found both.

The price is that a named producer's first request to a node is marked only from 0.8 s into that node's stall, and by a notice before that. That is [W63](bugs/w63-idle-nodes-stall-marked-late.md), and it is why a cluster with alarms keeps the old rule.

## A thousand small nodes

We expected that nodes without ticks flood the voters, and relays now tell their children to stay. But counting showed that this was the smaller part. In 100 ms after a leader's pause there were about 1,000 requests for ticks,
21,000 roll calls from replicas that asked every folder, and 7,500 probes. Replicas now ask only the leader's rack, and a new leader probes four nodes. The largest part, 35,000 to 55,000 hands dealt to reducers for
one epoch, is the ordinary load of [reducers](reducers.md). With these changes, and reducers chosen by bytes, the same run had one election and its results were 644 ms late for one second.

## Tried, and not kept

At each fault the survivors' code is deoptimised, and the compilers then take two to four cores for a second. Forbidding the compiler to leave out unseen branches, with its threads at idle priority, made
things worse on nine cores: they were 8.0 cores busy where they had been 6.4, and faults cost 660 to 1,055 ms. Five nodes on nine cores are too full to judge delay by, and they misled us for two runs.

## What is left

[The manual](../docs/failures.md#measured-delays) has the figures.

- A leader that is lost in the last quarter of a second can still cost over 300 ms. The election, the rerun of its second and its subscribers' move then all come before the same windows.
- With stalled connections and slow hosts as well, the leader's rack of 300 simulated nodes cost 571 ms. The slowest requests had been sent to dead nodes, and were copied only after 217 ms. A node that has just answered a probe is not suspected for 200 ms, which is the likely cause.
- A client that sends no copies still waits 600 ms for a request that was passed on to a frozen node.
- Twenty seconds after a site is lost, every shard gains a replica at once. On 48 two-core machines each newcomer's cores were full for 3 to 4 s, and results were up to 2.8 s late. Newcomers no longer ask for reruns, but the moves are not paced.
