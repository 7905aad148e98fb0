# One sick machine: whom a stream waits for, and when the wait ends

Release 0.5.0 held every stream for every silent node, for a fixed time ([B10](bugs/b10-idle-node-blinds-alarms.md)). A killed leader cost results on measured time 7 s, and a frozen follower 23 s and then five minutes of marks.
Both waits were guesses that stood in for two questions. Whose rows can this node be holding? Have those producers got through since?

## Whose rows

The view already listed each member's producers, but only to choose what stayed marked after five minutes. From level 9 that list decides everything: who vouches, whose silence keeps windows open, and which streams a silence holds and marks.

- A node vouches for a new producer at once, on the same way up as its batch. So the list has it no later than the tick that acknowledges it.
- A refusal before the body is read now carries the producer's number. Without that, one 429 would have listed an unnamed producer, which can never be seen to leave.
- A producer leaves a healthy node's list when another node has had a request from it over a second later. A sooner one may be a hedged copy.
- A stop of the ticks concerns every producer, also one that has yet to be seen. It makes changes for the streams that are served or have a query, and none for the others. One change for all streams would have needed a second clock in every shard.

On real nodes, a frozen node that woke after 25 s marked 6 windows on measured time, though its producers had long left. It listed them again by their stale copies before it had reported, so they counted as having waited all along. A vouch now ends an absence.
It also put a notice over the whole 25 s, which I put down to fresh requests that it took for old ones. A request whose predecessor has only just been logged is now known not to have waited.

A request at a node outside the list is told by that node (`UnmarkedWaits`), ahead of its rows. The first version told it when the reply was known, so as to leave out duplicates, but a crash between the two would have left it untold.
It now sends the requests' numbers, and the voters drop the notice if all were already in the log. Otherwise each frozen node would wake to a socket full of hedged copies, and put a notice over its whole absence.

## Have they got through

A prototype ended the wait for good once each producer had been seen at another node. It failed one seed in 40. That rule is unsound in three ways.

| Case | What goes wrong | Now |
|---|---|---|
| Several requests in flight, or a balancer | Number 7 lies at the frozen node while 8 is heard elsewhere | A hole in the numbers is no evidence |
| A balancer, one request at a time | 7 is heard elsewhere, and then 8 goes to the frozen node | Evidence lasts only for the stream's patience. A producer that took nodes in turn stays listed until it has stayed away for twice as long as it used to |
| A producer turns to a node that is already silent | Nothing was ever known of it there | The node does not serve it, so it gets the notice. This is the narrowing of P23 |

So evidence does not end a hold. The hold stays owed, exactly as before, and the leader excuses it tick by tick (`Waits`). A leader that knows nothing excuses nothing.

**Why that is sound.** Let P be the stream's patience. A row is on time if it is sent with 2P to spare, or 0.35 s where that is more. The watermark runs at time t only if each awaited producer has a request r that was accepted after t - P, with every lower number in the log.
Numbers rise, so any row that is not in the log was sent after r was. If r took a healthy request's time, that row was sent after about t - P, and still has most of P to spare. If r was slow, or is part of a backlog, its stamps show it:
they must be P ahead of the watermark too. Either way no row of an awaited producer is late at t. When the evidence lapses, the next tick holds. The argument never asks where a request lies, so it also covers a refusal, a slow forward and a stop of the ticks.

It assumes that a producer sends its rows roughly in order of their stamps, as the wait for backlogs does. One that does not, or whose numbers have gaps, has no evidence and gets the plain hold. So does one with no id.

The evidence is read from what the voters keep anyway: the last 64 numbers of each producer, and its last median stamp. The first plan had the leader listen to requests while a node was in doubt. In a large fleet that is always, so it would have
been on the hot path, and a new leader would have begun with nothing. The only addition is an index of producers by the hash of their ids.

## Marking only what may differ

A window that holds a whole delay has the same rows as without it, but only if they all came. The prototype assumed that, and spared every such window. It is false when a producer gives up on a refused or timed-out request, when a node is declared
lost, and when a source reports a loss, all of which make the same `RowsDelayed`. So the leader says so afterwards (`DelaysLanded`), from the same evidence: every awaited producer has an id and no hole in its numbers. A hole leaves the last 64 numbers in under a second
at 100 requests a second, so the table also notes when it forgot one.

My first version stopped there, and was wrong. A model that tested it had a gateway which sends one request at a time and catches up slowly. Its numbers had no hole, since its backlog had no numbers yet, and an unmarked window had 53 rows of 60.
I had counted on the notice for that case, but promise 9 asks for the mark. So each producer's stamps must be fresh too, and a stream with no watermark is never spared. It is the proof of [W21](bugs/w21-marks-end-before-backlogs.md) again: with no stamps, nothing shows a backlog.

The word carries its tick's time, and spares only windows that end later, so a replica that has read ahead gives the same marks as one that has not. The view keeps it, as it does holds, so checkpoints are unchanged and nodes of 0.5.0 can still read them.
With two pauses of 0.6 s, 14 windows of 20 s are marked where 31 were. Alarms and queries over queries keep the old rule, since their marks travel by other ways. So do plans with any `TIMESTAMP` in them, since a plan does not say which input is `accepted_at`.

## On real nodes

Five nodes shared eight busy cores. 25 producers of the Java client sent ten requests a second each, to a stream with a 2 s delay. Each fault lasted 25 s, and the node served 2 to 7 of them. Delays leave out the watermark's own.

| Fault | Runs | Worst delay on measured time | Marks there, and late rows | Windows of 15 s on `accepted_at` that were marked |
|---|---|---|---|---|
| A follower is frozen | 2 | 190 to 217 ms | None | 0 of 25 |
| The leader is frozen | 2 | 23 to 33 ms | None | 0 of 25 |
| A follower is killed | 1 | 90 ms | None | 18 of 25, before landings were logged |
| The leader is killed | 2 | 29 to 147 ms | None | 18 of 25 before, and 5 of 26 after |

None of these began a hold. A frozen node's return began one of 0.1 to 0.7 s, and marked 5 to 9 windows on `accepted_at`, since it refuses or is slow with the stale copies in its sockets.

Two faults came with the notice for a late landing, both from dating it by the node's newest tick. A restarted node was replaying old ticks, so its notice began 1.2 s before any request. A node that had just woken had not heard that its stall was marked, and told of it again.
The node now believes that the log has fallen behind its own clock only after a fresh tick, and the voters leave out what the present stall covers.

## In the storm

These are `bench storm --time measured --rate 1e6 --producers 300 --warmup 20 --seconds 20 --fault kill`, with three nodes on ten cores and one run each. The machine's other cores were busy. The watermark's delay is 1.4 s.

| Killed | Marks on measured time, late rows, wrong windows | Slowest result | Worst second's p99 after the kill |
|---|---|---|---|
| The leader | None | 744 ms | 487 ms |
| The busiest entry node, which also led | None | **3,031 ms** | 1,887 ms |
| A follower, through which records also entered | None | **1,053 ms** | 551 ms |

So two runs missed 1 s. In the second, acks took up to 882 ms, which is past the stream's patience, so it probably held the watermark. That was not traced. All three also missed 300 ms in the calm, at 351 to 410 ms,
and failed the storm's verdict. Windows took 1.6 to 2 cores, and over half of that was merging. At 2 million a second on eight cores, two runs fell behind already in the calm and were not completed.

A run that is cut short counts windows on measured time as wrong or missing, since the check stops at a time of acceptance. A starved run that did finish, with late rows and marks throughout, had none wrong in 1.1 million.

## What was not done

| Option | Why not |
|---|---|
| Judge by stamps alone, so that a producer that sends once a second never causes a hold | A gateway's next request may have older rows than the median of its last |
| End a hold between whole seconds | Its end must be the end of an epoch in every lane. A hold that spans no whole second delays no window of whole seconds, and one that spans one costs 1 s |
| Keep windows open for each stream apart | A shard's epoch has all its streams. So a serving node's pause still delays other streams' windows once, by up to 0.35 s, and marks none |
| One change for all served streams | A stall of the whole cluster still logs about five changes a second for each stream that is served or read. With 10,000 of them on starved cores, that can keep a stall going |
| Spare windows on `accepted_at` when producers fail over | Their rows did arrive late. The mark lasts about 3 s, where it lasted as long as the node was away |

## What went

The code did not shrink. `SilenceWatch` and `UnheldSilences` were 367 lines. The package has about 1,100 with `Doubts`, since evidence, landings and the status are new, and the voters' rules must stay to replay old logs. `SteadyProducers` stays too,
as the only record of who is on time.

Gone are `UnheldSilences`, the wait for a port that opens again, the five minutes of marks on every stream, the separate wait before any stream has had a record, and the vouching of idle nodes. At level 8, until the upgrade is finalized, the leader
sends the same signs for all streams, and waits for a node that serves nobody until it refuses connections.

## The storm on measured time, and a node's return

On three nodes and 8 cores at 2 million records a second, the storm takes 6.8 cores on measured time, and about 3.2 on arrival time. When the killed leader returned, the cluster never caught up, and 10.7 million records were late, all in notices (seed 579488, at 06d058f1, on a quiet machine).

The first guess was the benchmark's watermark of 1.4 s, which puts every window in the lane of 200 ms. A trial build with 2 s did no better on the same seed, on a busy machine: 6.9 cores, and 15.8 million late records.
No one cause stood out. In its calm, windows took 1.2 cores, requests 0.8, folding 0.6, ticks 0.6 and the compilers 1.4. Why it does not recover was not traced. It is listed under D3, and has no test of its own.
