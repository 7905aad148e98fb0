# H54: a light query that was dropped can lose its last windows, or wait two minutes for them

It is open.

**Found by** a model tracing the complaints of `power-cuts.py`.

**How it shows.** A lone node lost power five times in 45 s, and never finished its replay in between. A cheap query had been replaced meanwhile. Its subscribers then got no window for two minutes, while the cluster said that it was ready.
In the simulator, such a query ends in an `error` in place of its `ends_at`. So did two cheap queries in the outside check's seed 78, which were dropped while forks were a minute behind on an overloaded machine. No record was lost, and no result was wrong.

**Cause.** [C2's rule](c2-abandoned-work.md) takes a dropped query for the cause of the crashes after three starts that did not finish its work. Its fork then stands still until the leader gives it up, or for two minutes.
The leader also gives up any dropped query in a late fork, whatever made that fork late. Why it did not do so in the first case was not traced.

**Ways that were considered.** None was built, for lack of time.

| Way | Doubt |
|---|---|
| Count a start only once the replay has reached the query | Work that ends the node at once would never be counted, so the crash loop would be back |
| Count no start that ended with the machine, by its boot id | It would cover real power cuts, but not a node that is killed |

**Test.** `BoundedStepsTest.soDoesOneWhoseReplayIsInterruptedThreeTimes`, which is marked.
