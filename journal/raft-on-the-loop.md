# MicroRaft on the node's loop

## The problem

A tick is proposed every 20 ms, and its commit time is part of every result's delay. The group has to run in the simulator, on
the node's one loop, which must never wait for a disk. MicroRaft 0.9 accepts an outside clock, executor, transport and store.
Reading its source showed where that is not enough:

| In the library | Why it matters | What we do |
|---|---|---|
| A store's flush must be durable when it returns | It would block the loop | `RaftStorage` syncs in batches on an I/O queue. Acks, votes and the leader's own count wait for it |
| Any ack counts, and a match index never falls | A wiped voter is counted, and cannot catch up | `Leadership` edits the follower's record. A match index of -1 feeds a follower without counting it |
| A majority of any votes wins | The [vote gate](vote-gate.md) needs two kinds of vote | `Elections` counts them |
| A mismatch steps back one entry a round trip | Up to 1,000 round trips | The follower says where to try next |
| Unanswered entries are resent after 50 ms | A 10 MB command would be sent again and again | `RaftOutbox` leaves them out while a copy may be on its way |
| A state machine's exception is logged and dropped | A voter would diverge in silence | `Applier` applies on a later turn of the loop |
| A lone initial voter elects itself at start | A wiped lone founder would start a second history | Every log begins with an empty snapshot, which turns that path off |
| A node that replays its own removal shuts down | A node could never be added again | Each addition is a new `Seat` |

The library keeps the log, and still decides appends, truncation, how each node votes, commits, snapshots and changes of members.
The price is that we use its `impl` classes, so an upgrade means reading them again, and running the storms. Writing Raft afresh
was not tried.

## Timeouts

At first a leader beat every 50 ms, and a follower stood after 250 ms of silence. [One pace](one-pace.md) has today's timers. A voter's clock cuts short its own stalls, and runs up to
16 times slower after a stall or when elections come in quick succession.

I guessed that this back-off would cover slow disks too. It did not. Five voters, time from start to the first commit, one seed:

| Mean sync | Back-off alone | With four syncs added to each timeout |
|---|---|---|
| 0.3 s | 7.9 s | 7.7 s |
| 1 s | over 120 s | 23 s |
| 2 s | none in 180 s | 41 s |

## Measured

All in the simulator's virtual time, with 0.5 ms syncs and 300 seeds a cell. So they show the protocol's waits, and leave out a JVM's
start. Each is the median / the worst, in ms.

| | 3 voters | 5 voters |
|---|---|---|
| Leader killed or paused, to the next commit | 270 / 405 | 264 / 350 |
| Follower wiped, until it votes and is up to date | 24 / 67 | 24 / 68 |
| Power cut to all, until all vote and commit | 61 / 701 | 61 / 281 |

Five voters exchange 971 frames a second at 50 commands a second. CPU cost was not measured here.

## Limits

- A snapshot travels as one frame, so the replicated state must encode in under 256 MB.
- A snapshot is taken every 5,000 commits or 32 MB. Taking one out of turn can move the start of the library's log backwards, to judge
  from its source.
- The library still catches an exception in its own handlers, and only logs it.
