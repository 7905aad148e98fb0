# H54: a light query that was dropped can lose its last windows, or wait two minutes for them

It is fixed for restarts and for forks that are on their way. It is open for a fork that is starved.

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

**What is left.** A fork that gets no turn for 8 s looks like one whose step never ends, and `DROP` must get rid of that. A node that is killed in both trials looks like one that the query ends.

**Tests.** `BoundedStepsTest.soDoesOneWhoseReplayIsInterruptedManyTimes` and `andOneWhoseForkIsLateButOnItsWay`. `andOneWhoseForkGetsNoTurnForLong` is marked.
The test of a crash loop had the same three kills as this bug's test, and the opposite assertion. It now also kills the node in both trials.
The fix also failed a test in `LeaseTest`, whose power cuts stand for work that ends the node. A trace showed that 17 of its 20 cuts came while that work was held back, and that it finished at its first trial, as it should. Those cuts now come in the trials.

**Cost.** A query that really ends nodes does so five times after its `DROP`, and not three. One that is costly only to fold may go on for about two minutes after it.
