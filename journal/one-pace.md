# One pace, one tree and one verdict

## The problem

With free CPU, 24 simulated nodes took 49 ms to accept a record: 25 ms for a batch, 25 for a tick, and a relay. Periods, relays and patience switched at
5, 12, 16, 24, 64 and 400 nodes. Relays were a slice of a sorted list, so sparing one gave 278 of 278 children a new parent. The leader had three
verdicts on a slow node, and none saw a slow link.

## The pace

| Option | Verdict |
|---|---|
| A tick every 5 ms | Not built. An idle voter would sync 200 times a second |
| Tick at once on a submission, stamped with the last multiple | Not built. A record would be stamped before it was sent |
| **Tick at the next multiple if a submission waits, and otherwise every 50 ms** | The longest wait for a tick is 10 to 14 ms at 3 to 100 nodes |

The library told followers of every commit, and they answered. They get their ticks from the tree anyway, so that now rides on the next append.
Three idle nodes on one VM used 9.2, 11.5 and 9.3% of a core before, and 6.7, 9.0 and 6.2% after (30 s, once each).

That had a cost which I missed. The old leader's last ticks now commit only after an election, and the new leader dated them then. Its first tick
seemed to jump, and nearly every failover marked windows. The promise checker found it.

Two things counted ticks as time: how long points are remembered, and how many ticks stay decoded. Snapshots every 1,000 commits would have come every 5 s.

I expected full cores to show as slow round trips. To check what is at stake, I fixed the period for three cold nodes on five slow cores at 1M/s, which was more than they could take:

| Period, ms | Cores a node | Messages a second | Median result, s |
|---|---|---|---|
| 25 | 1.46 | 597 | 1.9 |
| 10 | 1.57 | 921 | 3.4 |
| 5 | 1.64 | 998 | 7.3 |

Those are single runs. But the loop goes ahead of computation, so its round trips need not show a full machine, and late windows now force 25 ms too.

### Why 5 ms went

The simulator's CPU is free, so it liked 5 ms. On three nodes sharing 8 cores at 2M records/s, 5 ms took 5.4 and 5.5 cores, and 10 ms took 4.3. So a period costs a node about 3.7 ms of CPU: four
syncs, a dozen messages, and as many wake-ups with cold caches. We had reckoned on 1.5. A typical second's p99 was 155 and 139 ms against 105, and even the slowest acceptance was shorter at 10 ms, since
it is set by stalls and not by the period. The median ack rose from 14 to 19 ms. Nodes with many idle cores would gain those 5 ms, which did not seem worth a rule.

Registering 40,000 queries made the nodes look slow, and so a new cluster's first records met 50 ms ticks for 2 s. Slowness now takes the period to 25 ms at most, as late windows do.

## The tree

Rendezvous hashing moves few children too, but every node must rank all relays, and a rack's loss touches every relay's children. Blocks of ids need no
hash, and a member can only be under a lower id, so there are no rings. The price is that relays are not chosen by load.

The longest that any healthy node waited for a tick, in the simulator with 2 ms round trips. Each cell is the median / the worst of 12 to 100 seeds, in ms.

| Fault | 3 nodes | 24 nodes |
|---|---|---|
| The leader loses power | 121 / 286 | 131 / 218 |
| Its packets are delayed by 150 ms | 119 / 190 | 130 / 211 |
| Its rack of three loses power | | 130 / 211 |
| The relay loses power | | 100 / 104 |
| Its packets are delayed by 150 ms | | 100 / 109 |

The relay's worst was 222 ms at first. Its children resent to a stand-in that still followed the dead relay. They now resend when ticks resume, too.

Passing reports on to a parent, where they had gone to the leader or nowhere, let a stranger's request to join reach a node as it founded its own
cluster. `SecondFoundingTest` caught it.

## Elections on a host that steals time

One of three voters was frozen for 20 to 150 ms, 100 times over, about 4 s apart.

| Rule | Needless elections |
|---|---|
| 100 ms, doubled for 2 s after a stall or a near miss | 10 at the median of 8 seeds |
| The same, doubled for a minute | 0, and 1 at worst. But on real machines a frozen leader took 300 ms to replace |
| **For a minute, as long as the longest stall calls for, up to double** | 1, and 2 at worst. On real machines, 120 and 190 ms |

On 24 machines the storm caused none. Applying 40,000 definitions did, as did forgetting them. A large command now buys the leader time.

## The verdict

| Evidence | Verdict |
|---|---|
| Peers accuse each other | Not built. A slow node accuses everybody, and one that nobody uses is never judged |
| The leader times each report | Not built. It blames a slow relay's children |
| **Each node times a probe to four peers in turn, from when its timer was due** | The second best of four covers its CPU and link, and ignores one bad peer |

On 24 machines it named a node with a 150 ms link after about 2 s, and one with a capped disk after about 5 s.

I first made one list of the slow and the returning. A node ends its subscriptions when it is named, so every restart ended them. The view keeps the reason, and only
that and moving shards look at it. Nodes that were still starting also seemed to trail, and used up the room for one that really was slow.

## What stops 60 ms and 300 ms on 24 machines

The pace was 5 ms all through the storm, and the median ack took 19 ms. But the median result took 111 ms, and a second's p99 about 145.

- Results left their nodes 41 to 66 ms after the window's end, on average (four nodes' metrics, faults included).
- The rest is mostly the **slowest** acceptance in the window's newest slide, which the storm adds to every result. The nodes paused for 7 to 17 ms on average, and up to 88, to collect garbage.
  Between them that happened about four times a second, so most seconds have one in the way of some request. No shorter period helps with that.
- A frozen or killed node cost 520 to 630 ms, though acks stayed under 300. By the code, its own subscribers wait 400 to 500 ms before they move, and they are 4% of all. That was not measured apart.

## Slim ticks and reserves: not done

Sending a node only its own batches would change the history, the audit of copies, reads of the log and reruns, which all take whole ticks from any
node. The pace bounds the list instead, at 12,000 batches a second for up to 600 nodes that take records. Sending receipts only toward their origin was dropped on paper: a
node takes a tick from whichever parent is first, and a lost receipt is an unknown outcome.

An idle working node now sends 12 messages a second, but it still keeps every definition, and uses more CPU than a reserve's 0.6% of a core. So reserves stay.

## The node that was silent for 45 s

It had been wiped, on six cores shared with a build, and no log was kept. I wiped a node of release 0.1.0 five times, on two cores with four busy loops and a storm. The first
answer came after 8 to 12 s, no later silence was over 4 s, and it was ready after 24 to 34 s. So starvation gives a long start, but not 45 s of silence.

The checker restarts nodes through the launcher, which first builds the product if any source has changed. That took 27 s on two shared cores. With a starved start it fits the one case, in a tree that was being
edited, and that it never came back. It is not proven.

## Two slow voters

Seed 71486 reached term 1,900 on a healthy network. A bad spell had left two voters named as slow. Each handed the lead at once to the voter with the longest log, which was the other,
and each new leader began their probation afresh. The lead now goes only to a voter that is not degraded.
