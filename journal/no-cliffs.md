# A filter costs by its matches, however it is spelt

**Problem.** The index knew comparisons of columns, some arithmetic and `LIKE`. Any other filter was tested on every row, so two spellings of one rule could differ in cost by a factor of a million.

**Method.** `CliffBenchmark` times about 235 rules, each as 10,000 queries that differ in their constants. Figures are ns of the thread's CPU to fold a record, from single runs on an overloaded 32-core VM.
They show orders of magnitude. The second column is from the first step, before leads.

| Rule | Before | After |
|---|---|---|
| `name ~ '^Site-17$'` | 42,000,000 | 125 |
| `note ~ 'line-17 .*(timeout\|refused)'` | 72,000,000 | 2,600 |
| `REGEXP_COUNT` over a bound | 41,000,000 | 697 |
| `CASE` on a `LIKE` | 1,916,000 | 211 |
| `name = 'Site-' \|\| 17` | 1,236,000 | 219 |
| `STARTS_WITH` | 767,000 | 193 |
| `ABS(LN(x / 17))` under a bound | 691,000 | 880 |
| Haversine distance | 2,229,000 | 5,447 |
| Distance by the law of cosines (after leads, and barely warm) | 7,150,000 | 46,000 |
| Bearing by `ATAN2` | 1,165,000 | 76,000 |
| `GREATEST` of texts | 1,015,000 | 181,000 |

**Chosen.** The [five general rules](../docs/engine-performance.md#ways-to-write-a-rule). The index only narrows: what it cannot prove is still evaluated, and faults are counted as in a serial run.
The law of cosines is the one spelling with a rule of its own, since its two terms cancel and their intervals say nothing.
Patterns run on a position automaton, with RE2/J for those that it does not take. The two agreed on 80,000 random patterns, groups included.
Queries of one fold share the rollup of a costly aggregate. With 1,000 queries on the same rows, a median, percentile or distinct count cost the shards 217,000 to 327,000 ns a record, and now 260 to 370.

**Price.** Adding a query with such a filter takes 30 to 100 µs, up from 10 to 40. For 40,000 queries, the graph grew from 35 to 52 MB in `utility`, and from 54 to 71 MB in `services`.
`drawn` folded in 926 ns against 989, which is within the noise.

## Wrong guesses

- *Every shared expression deserves a dimension.* It is then evaluated for every row, though an equality beside it had already left one row in 10,000. That was most of the cost of the mixes.
  So one condition leads, and others are indexed only once they prove to be evaluated often. `utility` went from 5,400 ns to 2,670.
- *A count of evaluations shows which lead is weak.* It also counted leaves that were about to split, and indexed their conditions for nothing: 5,130 ns. A review now waits for a debt that lasts.
- *Reviews are rare.* While a debt stood, one ran every 16 rows. `CheckReviewTest` counted 45,385.

Dimensions that are evaluated lazily for each row were considered, and not built.

## Still open

This list is from before [the work on a cluster](mixes-on-a-cluster.md), which mended the shared `HAVING`.

- The mixes `utility` and `services` were written before any tuning to them, and miss their aim of 2M records a second on 3 nodes and 8 cores. On a busy machine, `utility` took 110,000 to 157,000 of 2M offered, partway through this work.
  At the end of it, one run of `services` held 200,000 with a p99 of 126 ms, on 5.1 cores, of which 2.0 folded. None of 329,669 windows was wrong or missing.
  That run still failed: its first seconds were 3.7 s late, with `gap` and `lost` marks, while the compilers took 2.1 cores.
  With 40,000 queries they fold in 2,670 and 7,090 ns. In batches of 100 rows that is 8,200 and 12,600, and over the first 200,000 rows, 13,000 and 17,000. So small batches and a cold start are next.
- `HAVING` over shared groups costs 128,000 to 229,000 ns, alarms that share rows 63,000 to 8,000,000, and `INCREASE` with a `WHERE` on a column that is no key 30,000,000.
- A `FILTER` with a text of the query's own, over shared rows, cost 40,000 to 2,000,000 ns, and has not been timed since.
- Registering 40,000 queries took 12.5 s for `utility` and 10.0 s for `services`. Compiling one takes 73 to 130 µs, and adding it to a graph 55 to 100. Both profiles are flat.
- Percentiles and sessions have no compact state. A median for each site costs the shards about 2,000 ns a record, and a session 6,200.
