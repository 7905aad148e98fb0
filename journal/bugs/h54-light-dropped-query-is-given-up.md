# H54: a light query that was dropped can lose its last windows, or wait two minutes for them

**Found by** a model tracing the complaints of `power-cuts.py`.

**How it showed.** A lone node lost power five times in 45 s, and never finished its replay in between. A cheap query had been replaced meanwhile. Its subscribers then got no window for two minutes, while the cluster said that it was ready.
In the simulator, such a query ended in an `error` in place of its `ends_at`. So did two cheap queries in the outside check's seed 78, which were dropped while forks were a minute behind on an overloaded machine. No record was lost, and no result was wrong.

| Cause | Fix |
|---|---|
| [C2's rule](c2-abandoned-work.md) took a dropped query for the cause of the crashes after three starts that did not finish its work. Its fork then stood still until the leader gave it up. The leader gives up no replaced query, so that one waited two minutes | It is still split off, but its fork runs once the node's founding shards have caught up. Only starts that end in such a trial count from then on, and it has two |
| The leader gave up any query in a late fork a minute after its `DROP`, even if the cluster had been down for that minute | A query that is not large is given up only once the leader has watched its fork, and the fork's pace would not finish it within two minutes |

| Also considered | Against it |
|---|---|
| Count a start only once the replay has reached the query | Work that ends the node at once would never be counted, so the crash loop would be back |
| Count no start that ended with the machine, by its boot id | It would cover real power cuts, but not a node that is killed |
| Give up only queries that are reported as large | A step that never ends reports nothing, and the work of folding is not in those reports |

**Tests.** `BoundedStepsTest.soDoesOneWhoseReplayIsInterruptedManyTimes` and `andOneWhoseForkIsLateButOnItsWay`.
The test of a crash loop had the same three kills as this bug's test, and the opposite assertion. It now also kills the node in both trials.
The fix also failed a test in `LeaseTest`, whose power cuts stand for work that ends the node. A trace showed that 17 of its 20 cuts came while that work was held back, and that it finished at its first trial, as it should. Those cuts now come in the trials.

**Cost.** A query that really ends nodes does so five times after its `DROP`, and not three. One that is costly only to fold may go on for about two minutes after it.

## A fork that is starved

That left a fork that got no turn for 8 s, which looked like one whose step never ends. They differ in the CPU that they use.
From level 9, a node whose background threads get under three quarters of what they want tells the voters (`Starvation`). `Laggards` then counts time, and a fork's pace, only by the share that the worst node gets. After 10 minutes all time counts, so `DROP` still always ends the work.

| Also considered | Against it |
|---|---|
| Each fork's own CPU time | A replica that waits for an endless fold on another node uses none, just as one that waits for a starved fold. Forks share their threads fairly, so they starve together |
| Count CPU where a task gives way | A step that hangs never does, and would look starved. Linux has each thread's time |
| Add it to the nodes' reports | That changes a message which every node sends several times a second, for a figure that is nearly always absent |

**Tests.** `BoundedStepsTest.andOneWhoseForkGetsNoTurnForLong` and `butNoDropWaitsForEverForATurn`. The tests in which a long wait stood for endless work now have the simulator spend that same time as work.

**The crash loops still take five crashes.** CPU time cannot bring them back to three. With three, the test of a crash loop and `soDoesOneWhoseReplayIsInterruptedManyTimes` kill the same node three times in the same work, and need opposite outcomes. A dead node does not say why it died, and only a trial can tell.

**Cost.** On starved machines, an endless query that no report names as large goes on for up to 10 minutes after its `DROP`.
