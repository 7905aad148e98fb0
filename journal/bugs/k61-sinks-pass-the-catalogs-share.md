# K61: sinks of many alarms can pass the catalog's share of memory (open)

**Found by** the simulator's seed 7817010, at 042224fe, which failed `Accounted` on a heap of 1.25 MB.

**How it showed.** A node had 346,945 bytes in a share of 312,841. Its definitions had 238,461 of them, and two sinks of many alarms had 53,768 each. Nothing had leaked.

**Cause.** The node that runs such a sink is charged about 600 bytes for each alarm that the sink follows. No `CREATE` is judged by that, and the sink takes it whatever room there is.
The full share then refuses further definitions on that node. It needs no tiny heap: in the marked test, 32 sinks of 400 alarms take 8.6 MB of a share of 4.2.
By arithmetic, 32 sinks of 40,000 alarms would take 770 MB of a lone node, which could exhaust its heap. That was not tried on a real node.

**What would mend it.** The sequencer would count each pair of a sink and an alarm that matches its pattern, when either is created, since any one node may come to run them all.
That is a new rule for the log, and was not built. To have a sink follow only the alarms that fit would drop pages.

**Test.** `SinksRoomTest.sinksOfManyAlarmsAreRefusedOrKeepToTheShare`, which is marked.
