# XF10: many long plans that share nothing take more than the catalog charges

**Open.**

**Found by** [the audit of memory](../what-grows-with-input.md), which compared a graph's real heap with its charges.

**How it showed.** Each query had 250 aggregates of its own, in its own order. A node of 0.6.0 with 512 MiB ran out of heap after 560 of them, when the catalog would have taken about 2,100. With the same order in each, it took 2,140 and refused the next.

**Cause.** A query is charged 2,000 bytes and eight times its encoded plan, for the whole node. Ordinary plans share their templates and residuals, and keep within that. One that shares nothing is held in several decoded copies, by each of up to six graphs.

| Crowd | Charged | One graph, once learnt | After 40,960 rows |
|---|---|---|---|
| 500 ordinary queries (`market`) | 1.2 MB | 0.6 MB | 1.2 MB |
| 300 generated filters of about 4 conditions | 1.4 MB | 3.1 MB | 7.8 MB |
| 300 of about 32 | 4.3 MB | 10.7 MB | 21.1 MB |
| 100 lists of 250 aggregates | 4.7 MB | 27.3 MB | 21.2 MB |

The last column leaves out what the graph reports as scratch space.

**What was considered.** Charging 50 times the plan for each graph would be right for these, and would refuse 40,000 ordinary queries that fit many times over. A surcharge past some number of operators misses the short filters above.

**The design that is left.**

1. Let a graph count what it keeps as it makes it: each new template, program, residual shape and term, the tree's words, and the filters that it keeps to plan again.
2. Charge what passes the catalog's own figure to that share, for each worker. The leader already records its room with each request, so no rule of replay changes.
3. Learning lags admission, so a long request must be paced by that share too, and a further worker should not be started without room for its copy.

**Test.** `GraphAccountTest.soItDoesForLongPlansThatShareNothing`.
