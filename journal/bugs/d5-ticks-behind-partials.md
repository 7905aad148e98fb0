# D5: on full links, ticks waited behind partials and results

**How it showed.** A review found that the long flood in `HeldUpReadersTest` passed over every error. Once it accepted only a slow node's, one of its two runs failed with
"this node has had no tick for 2 s; resume on another node". The links carry 1 MB/s, and an alert passes on every row of a flood of 16 s. No result was wrong or lost.

**Cause.** The founding shards' partials and results shared a connection with the ticks, so that they passed the copies. In that run they were 42 MB and 21 MB, and the ticks 0.3 MB.
It was no regression. Over eight starting points, a node's longest time without a tick was 0.9 to 2.8 s at c11ce926, and 0.7 to 2.0 s at 9297e25b.

**Fix.** Raft's messages and those of the tick tree are `Urgent`, and have a third connection. Nothing changes on the wire.

**Ways not taken.** As bulk frames, results would wait behind the copies of a flood, which they are meant to pass. Moving only partials and results to a new connection would part them from
the replies about reruns, which must follow them, and would leave other large messages ahead of the ticks.

**Tests.** `HeldUpReadersTest.aLongFloodCutsNoNodeOffFromTheTicks` floods links of 256 KB/s for 64 s. `PeerNetworkTest.anUrgentFrame...` uses real sockets.

**Cost.** One more connection each way between voters, and between a parent and its child. A tick no longer shares a system call with the partials of its turn.
