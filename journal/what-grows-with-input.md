# An audit of the caches and scratch space that 0.6.0 added

**The problem.** F5 to F9 were each memory that no share counted, or that the wrong one did. So the engine's new caches and scratch arrays were read for the same fault.

| Holder | What bounds it | Outcome |
|---|---|---|
| Terms, covers and implications of a filter | Nothing did | [One budget](planning-has-one-budget.md) |
| Rolled windows, and `Shortlists` | Nothing did, and a fixed two million groups for each shard | [The shard's own state](bugs/0.7.0-f5-shared-percentiles-end-every-node.md) |
| `Subtotals` | Only their number did | [A quarter of the fold's limit](bugs/0.7.0-f7-subtotals-end-a-node.md) |
| `ValuePanes` | Four totals for each argument, which count as state | Sound |
| Rows that wait in a `Sweep` | Half of the fold's limit, past which they are swept. They are reported as scratch space | Sound. Each of up to six leads also has a tile of 2,048 rows, which is reported only once it is made |
| `CommonTexts`, `BandTexts` | 63 short texts of a column, and the queries' own literals | Sound |
| `RegexScanner` and `RegexPlaces` | Caches of a sixty-fourth of the heap each, and edges in proportion to the pattern | Bounded, and in no share |
| `Demand` | 2,048 expressions, with 32 filters each | Bounded in number. The filters that it keeps belong to the next row |
| Templates, residuals and filters kept for planning again | The catalog's charge, which is too low where plans share nothing | [Open](bugs/0.7.0-xf10-long-plans-outgrow-their-charge.md) |

Older code had the same fault in [stamps](bugs/0.7.0-f8-compact-requests-end-every-node.md), [lines](bugs/0.7.0-f8-lines-end-a-small-node.md), [followed queries](bugs/0.7.0-f9-followed-queries-stop-the-node.md) and [remembered requests](bugs/0.7.0-f6-remembered-points-stop-alarms.md).

**Not read.** What 0.6.0 added to sinks, reducers, alarms, tables and the clients.

**Tests that compare a count with the real heap.** `GraphAccountTest` has crowds of queries and wide rows, `RetainedBytesTest` has keys, and `FollowedQueriesTest` has subscribers.
