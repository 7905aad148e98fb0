# K61: sinks of many alarms could pass the catalog's share of memory

**Found by** the simulator's seed 7817010, at 042224fe, which failed `Accounted` on a heap of 1.25 MB.

**How it showed.** A node had 346,945 bytes in a share of 312,841. Its definitions had 238,461 of them, and two sinks of many alarms had 53,768 each. Nothing had leaked.

**Cause.** The node that runs such a sink is charged about 600 bytes for each alarm that the sink follows. No `CREATE` was judged by that, and the sink took it whatever room there was.
The full share then refused further definitions on that node. It needs no tiny heap: in the marked test, 32 sinks of 400 alarms take 8.6 MB of a share of 4.2.
By arithmetic, 32 sinks of 40,000 alarms would take 770 MB of a lone node, which could exhaust its heap. That was not tried on a real node.

**Fix.** The sequencer counts each pair of a sink and an alarm that matches its pattern, when either is created, since any one node may come to run them all (`SinkRoom`). Such sinks begin at level 9, so no older log is judged otherwise.

| Other way | Why not |
|---|---|
| Follow only the alarms that fit | It would drop pages |
| Count every alarm for every sink | It would refuse 32 teams that each follow their own alarms |
| Match all the alarms for each request | That is 1.3 million matches on the leader's loop, with 32 sinks and 40,000 alarms. `AlarmCounts` keeps the counts up to date instead |

**Left.** What a sink takes for the alarms that fire or have been sent comes with the data, and no `CREATE` is judged by it.

**Tests.** `SinksRoomTest`.
