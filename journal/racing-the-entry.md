# Racing the way from a producer to its tick

## The problem

A result's delay includes its second's slowest request. On [300 machines](where-the-time-goes.md) that took 187 to 247 ms typically, against 63 for the typical ack and a limit of about 6. Nobody knew where it waited.

## Where slow requests waited

Temporary logging gave each request's attempts at the client, its waits at the entry node, and its batch's copy and tick. The runs had 12 one-core nodes on a shared 32-core VM, 20,000 queries and 500 producers.
Other work ran at the idle priority on the same cores and disk, so they show causes and large gains only. Each is one run with a new seed, and none had a wrong or missing result.

| Cause | What the trace showed |
|---|---|
| The order of a producer's requests | The largest. A request could go only where its predecessor was, so after a stall or a move it sat in the client for 30 to 220 ms, unsent |
| A late hedge | Copies left after 100 to 200 ms, at twice the mean reply or later |
| A missed tick | A tenth of all rounds missed theirs and waited 25 ms more, so even a calm second's slowest took 55 to 60 ms |
| Spills | On shuffled input with no fault, the slowest request was often one that had waited for its predecessor's reply, only to be passed on |
| The leader's stalls | All requests waited 100 to 150 ms together. No race at the entry can help |
| The load's first seconds | 1 to 2 s, at the credit of cold nodes. [Warming small nodes](warm-up-of-small-nodes.md) took that to 150 to 260 ms on 12 nodes |

Copies (3 ms typically), connections and the client's own queue were no cause.

## The client's race

The figures are the slowest accept of each second of the storm, in `stolen-time` at 2.5M records a second.

| | Median second | Seconds over 100 ms | Worst | Requests copied |
|---|---|---|---|---|
| Before | 140 | 18 of 20 | 329 | 3.9% |
| Race whatever the cluster has passed by | 238 | 18 of 20 | 771 | 11% |
| Race what a probe shows to be stalled, with the nodes' changes below | 78 | 5 of 20 | 282 | 2.6% |
| The same, with the leader chosen by delay | 87 | 11 of 30 | 726 | 2.7% |

In the third row, three of the five late seconds were the leader's own stalls, and the others had 108 and 112. In the fourth, four had copies of 400 to 500 ms on all nodes, probably from the shared disk, and three came at changes of leader.
So the aim of 100 ms holds in most seconds, and not when the leader is the one that is robbed. The third row has the client's and the nodes' changes together. They were not run apart.

**The first design was wrong.** It raced a request once another node had acknowledged a later one, and the upper quartile of replies had passed. That needs no extra message, and no race begins while the leader stalls.
But 97% of its copies lost, since their requests had only missed a tick and were about to make the next. They spent the budget. It also left a node after one stall, until probes had all been under 20 ms for 400 ms.
A busy core has such hiccups all the time, so producers moved 1,300 times a second, against 3 before. A late reply cannot tell a stall from a wait for a tick, but a probe can. With probes, and two stalls of 30 ms needed to leave a node, 0.75% of requests were copied between the leader's stalls.

**The budget was wrong too.** A flat tenth of the bytes was wholly spent in an overload (three nodes at 28M/s), where the collector's pauses look like stalls. Now only nodes with a short backlog earn any, or are raced to. That was not run again at that rate.

Other options were not built. Sending every request twice doubles the log's work. Probing all the time would find a stall no sooner in the worst case, which is one that begins just as the round leaves.

## The nodes' part

| Change | Why | Seen |
|---|---|---|
| A round leaves early enough to make its tick | With links of 1 ms, one that leaves 2 ms early cannot | The 90th percentile from closing a batch to its tick fell from about 30 ms to 15. The typical accept stayed at 20, and the slowest did not fall, since some round still misses each second |
| A producer that follows advice is spilled only to move | A change of way costs a reply's wait | Requests passed on in the storm: 1,135 before, 88 after |
| `PeerHealth` holds stalls against a peer, and has what `PeerDelays` had | A robbed holder was prompt again after one quick answer | Not measured alone |
| A further holder is asked after 10 ms, if there is CPU | Both holders may stall | Not measured alone. In `slow-nodes`, 9% of records had a further holder |
| A robbed home gives no room | It answered whenever it happened to run | Not measured alone |
| The entry node races what it has passed on | The client does not know of the taker | In the simulator, a home that froze for 500 ms delayed acks by that before, and by under 250 ms now. `slow-nodes` on 12 nodes then had a slowest accept of 81 ms in the median second and 198 in the worst, with no run before it to compare |
| A light load may have 2 MiB under way | On 24 cold nodes, folds of 300 ms became waits of 480 to 850 ms for credit | Only in a unit test |

The entry node's race first took a later request's ack as its evidence. But where all of a node's producers go to one home, there is none, so it goes by ticks.
If its own copy turns out to be the duplicate, it waits for the taker's reply, since a client that sent a request once must not be told that it was a repeat.

The simulated storm on 48 noisy two-core nodes went from 463 to 355 ms with the first four rows and the client's race, on one seed.

## On real machines it was not enough

Two runs on 48 two-core VMs at 10M/s had all but the last two rows. The hosts were very noisy: 30% were robbed at a time, and the drivers lost 9 to 18%.
The slowest accept of a typical second took 230 ms, and the typical ack 66. So **the aim was missed there**, and no run of 0.5.0 on those hosts says whether anything was gained. These are guesses at why, with what to try.

| Seen | Guess | Next |
|---|---|---|
| Acks of 900 to 1,700 ms in the load's first seconds, and once in the storm, while no batch took over 560 and no request waited for credit | A new connection's first packet is lost, and is sent again after a second. The node answers probes, so nothing is raced, and followers queue behind it | Count the drivers' retransmitted SYNs. Race an attempt whose connection has not opened, outside the budget |
| A second's slowest batch was copied after 100 to 180 ms | The home itself stood still. With so many robbed, a rival often is too, and the budget shrinks with each reply from a robbed node | Record the client's attempts in the benchmark's trace. Try two rivals at once |
| All 48 nodes folded, so each second met every robbed host | Robbed homes send producers to the second pool, and the client's last resort is any node that it knows | Have replies name the rival, from the first pool |

## What is left

- The leader is still on the only way. Its stalls, and the change of leader that follows, give accepts of 160 to 280 ms.
- The client's estimate of a usual reply is one for each thread, so a far node is probed more often than it need be.
- A node that has more work than cores still keeps patient requests for a second and then refuses them, with their followers. That is no gentle overload.
  Three one-core nodes that were offered 14M/s took 5M/s, with results 955 ms late. Their calm was already over their capacity, half of it compilers, ticks and windows, so admission alone cannot mend that run.
