# Holding watermarks

## The problem

A watermark on the clock trailed the log's time whatever the cluster was doing. With a delay of 2 s, a producer that sent 10 rows a
second with safe retries, and three nodes paused for 8 s, a sum of 100 came out as 35. It was final and unmarked, and raised a false
alarm. The page on time said that this would happen, which did not make it right.

The same follows from anything that delays rows while their watermark goes on: an election, a restart, a paused or cut-off entry
node, slow disks and refusals. On live data a watermark on the data has it too, since another producer moves it.

## Options

Only the last was built. The others were dropped on paper, so they have no figures.

| Option | Why not |
|---|---|
| Mark measured windows in a gap, as on `accepted_at` | The rows still do not count, and only a stall of the ticks leaves a gap |
| Judge a row by when its entry node first saw it | A paused node never saw it, a retry may go to another node, and its window has closed |
| Close a window only when every node vouches that it holds no older request | Exact, but every healthy result would wait for a round of reports, 250 to 500 ms, against a promise of 300 ms |
| Under refusals, trail by the bound for good | A greedy producer makes every result late for ever, and some are still short |
| **Stop the stream's clock on a sign of trouble, up to a bound, and then mark** | A slow or silent node is noticed 0.5 to 1 s after the fact |

## How it is recorded

A hold is `[from, until)` in a tick. `from` is the previous tick's time, so no shard can have passed it. The hold expires by itself and is
lengthened by naming it again, so there is no release for a new leader to forget. Release 0.1.0 proposed no holds, so its log replays as it was
with no switch of rules.

`until` is a whole second because a shard tells subscribers that no window ends inside an epoch, and the longest epoch is 1 s.

The first plan was to send refusals in each node's report. A submission is better: it leaves at once and not 250 ms later, is sent
again through an election, and lets the rule be a pure function of the proposal. The entry node looks only at a request's outcome, so admission can change
its rules freely.

Checkpoints did not change. Holds are in the view, from which a restored shard gets them. A subscriber's progress needs old holds too, or
it would run ahead of windows that closed late. The view keeps 256 for a stream and joins the oldest, which only makes progress read early.

## The numbers

They are judgements, not measurements.

| Figure | Reason |
|---|---|
| 0.5 s to count as held up | Healthy ticks and replies take tens of milliseconds. Lower, and a busy machine would be in a spell for good |
| 2.5 s for retries | The Java client leaves an ailing node alone for 1 s, and `Retry-After` rounds up to 1 s |
| A bound of 20 s | Twice the client's timeout for one attempt, and longer than a node's restart. It is also what a dead node costs |

A fixed time for retries is too short for a producer that sends its backlog one request at a time. So a request whose newest row would have
been over 2 s late counts as a sign too. The first form had no such margin, so one device that is always a little late would have kept
every hold going to the bound. One that is always much later still does.

## What it costs

Silence does not tell a dead node from a paused one with rows in its sockets, or know which streams those are for. So a silent node delays all results
on measured time by about 23 s and marks them. Results on `accepted_at` do not wait. Marking for as long as a node is away was rejected: three nodes
with one down would mark everything, and blind every alarm on a low sum.

## Timers that no hold covers

The first form left two ways to a false alarm with no mark: a silence on `accepted_at` while the stream was refused, and a silence on measured time
past the bound. Stopping those timers would let one greedy producer blind a silence alarm, so their lines are marked instead. A held-up row lands
once the spell is over, so only a timer that runs out inside the spell can be wrong, and no history is needed beyond the log's cut. The mark goes on
every line of such an alarm in the spell. Marking only the lines that a timer caused was rejected: a restored shard sets its timers afresh, so
replicas would disagree.

## A process that has ended

A port that refuses connections has no rows waiting behind it, so the plan was to end the hold then. That brings the first bug back. A producer that
knows one node keeps its rows through that node's restart, and they land late and unmarked. `HeldUpRowsTest` stages it as `ENTRY_KILLED`.

| Option | Verdict |
|---|---|
| End the hold on a refusal or a reset | Short sums for a producer with one URL. A reset proves nothing at all |
| End it, and mark | Every death would blind alarms on a low sum, as before |
| **End it once each of that node's producers has been seen elsewhere** | Built. Each report carries hashes of the producers that sent the node such rows in the last 5 minutes |

The leader also waits out 4 s of silence, since a firewall can refuse for a node that runs, and by then that node has answered all that it held. So the
hold ends after about 7 s where it took 23 s. Producers with no id, as in line protocol, still cost the whole bound. The leader sends its own report
to the other voters, or its own death would too.

The nodes that are no longer waited for are in the view, so a new leader does not wait again.

## Short delays

With fixed thresholds a paused node was noticed after 0.8 s, so a stream with a delay of 0.5 s had closed short windows by then. The docs said so, which did not make it right.

| Option | Verdict |
|---|---|
| Refuse or lengthen delays under 1 s | Breaks programs, or makes every healthy result late |
| Shorter thresholds for all | Every hiccup of 150 ms would hold every stream for 3 s |
| **A stream's patience is a third of its delay, and nodes report as often as the least patient stream needs** | Built. Nothing changes from 1.5 s up |

The first form failed when the entry node was also the leader: an election was quicker than the patience, and the new leader then counted silence from zero.
A change of leader is now itself a sign, for all but the most patient streams.

## A leader with no followers

A leader that was cut off went on proposing 20 ticks, which all committed when its followers came back. So a 6 s outage seemed to begin 0.7 s late, and a silence alarm
raised 40 keys unmarked. The promise checker saw it, and we first blamed the checker's clock. Twenty ticks had been a short time only at the quickest pace. The bound is now 100 ms.

## Steps before the door

Only the request's way from the entrance to its ack was watched. On a secure cluster, the independent check saw a node that was catching up refuse a row twice, since it could not check the token. The row
landed late, and its window had no mark. Line protocol's look-ups were unwatched too. Now any step that a protocol takes with records in hand is followed to its outcome. An unknown token counts only while the node is out of touch,
since strangers could otherwise hold every watermark.

The same check then lost 43 rows in three runs of three. For some seconds after a restart under load, a node answered nothing while it reported on time. A request that nobody has seen gives no sign.
Holding for as long as a node is not ready would have marked windows at every rolling restart, since a warm-up can outlast the bound. So a stand-in goes through each connection thread ten times a second, and is watched as a request is.

The first guess, that the connection threads were behind, was wrong, and the fault came back in two runs of three. Timing each leg of the stand-in showed 3 ms in those threads and 6,669 ms in the loop's queue of tasks, between
whose turns timers and sockets are served. Reports leave from a timer. The request, the stand-in and then the sign itself each waited in the queue. Now the watch and the sign go by timers too.
The queue itself is a restarted voter replaying Raft's log in cold code, on a box whose cores three nodes and the checker share. That delay is still there.
