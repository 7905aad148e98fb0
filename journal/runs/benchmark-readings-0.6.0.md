# The benchmark's new scenario and mixes

This is an independent reading by a model, which wrote none of the code that it judges.

## `stolen-time`, at e033e760

It does what was asked: a changing tenth of the nodes lose half their time, in slices of 10 to 100 ms. Nothing is eased.

| Question | Finding |
|---|---|
| Who is robbed? | Any node, the leader too, for 1 to 5 s. A thief moves on at once, so the number that are robbed is constant. On 24 nodes it is two, which is 8% |
| How much? | Stops and runs are drawn from the same range, so each victim loses half. The test checks the sum to 3%, the slices' bounds, and that no two stops of one node overlap |
| The verdict | It is the plain storm's. It is stricter than that of `slow-nodes` and `pausing-nodes`, since a mark fails the run |
| The load | 5 million records a second for 40 s, with the full mix, on 24 nodes with a core each |
| `pausing-nodes` | It now shares the code that sends the signals. It draws the same numbers in the same order |

It differs from a real fleet in these ways, so a pass here is not a pass there:

- It stops a process and not a host. The kernel still accepts connections, acknowledges packets and finishes a sync.
- A stopped thread does not wait for a core, and the host counts no stolen time. A node that judges itself by either sees less here than on a real host.
- Only the storm is robbed. The warm-up, in which nodes learn their peers' delays, is not.
- The drivers are never robbed, and a tenth is less than the fifth that was [seen on 300 machines](../where-the-time-goes.md).
- The client spreads its load, which it does not in the other two scenarios. So a comparison with `static` or `greedy:200` includes the client's own choices on both sides.
- The stops are drawn from the start time, so that all hosts agree. `--seed` does not repeat them.

## `utility` and `services`, at af7bf764

They are fair mixes of filters and aggregates as different people write them, and nothing is eased. They do **not** use all of the manual's SQL.

| Question | Finding |
|---|---|
| Different people? | Eight shapes have 75 authors each, and a few write most of the queries. An author's spelling, further conditions, select list and window are fixed, and the constants are each query's. The seed draws the authors, so a tuning to one seed does not carry over |
| The reference | It imports nothing from `engine` or `sql`. Each expression is written once as SQL and once in Java, with Java's own regular expressions and time zones. Statistics are worked out afresh from all of a window's values |
| The verdict and the load | No line of either changed. The other mixes' code was only rearranged |
| What they lack, as the manual says | Sessions, counters, `LAG`, patterns, subqueries and unions, holds and silence |
| What they lack beside that | `SELECT DISTINCT`, `DISTINCT ON`, `LEFT JOIN`, a second join, grouping by a period, most functions of time, text outside ASCII, and slides under a second |
| How much a rule selects | Each names at most a street of sites, as in every mix. So no percentile or distinct count reads a large share of the stream, and the mixes say nothing about the one p95 query that fell behind |
| Long windows | They last up to a day, but a run fills only its own minutes. So they show the cost of many panes only in part, and not that of large state |

The model that wrote them is also tuning the filter index, and so knows their spellings. They were committed first. A gain on them counts for other spellings only where `CliffBenchmark` shows it too.
