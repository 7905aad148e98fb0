# Subtotals before matching

**The problem.** Four of the storm's six templates test and group by nothing but the feeder and its substation. Each looked every row up, found its cell and added its value exactly, which was 37 of the 95 ns that a record cost.

**The design.** A large batch is first added up by one or two columns. Routes whose folds read only those columns, and whose states take plain columns, then match one row for each group and merge its cell. States are the
ordinary ones. It is the sweep's idea of meeting a key's rows together, but a sort costs 100 ns a row, so it shares only the copies of rows with [that](sweep.md). Subtotals end with their batch, so they meet no change of queries.

Figures are `EngineBenchmark`'s ns a record up to the partial, on a busy Xeon VM. Old and new ran at once, on the same two cores.

| Step | Records | Old | New |
|---|---|---|---|
| Sums cut into two doubles, a pass to check their sizes, and 65,536 rows at most | Shuffled, in batches of 4,000 | 120 | **139** |
| The same | Shuffled, 30,000 | 143 | 138 |
| The same | The exported storm, 100,000 | 94 | 87 |
| Sums cut into two integers and checked in the same pass; a group found in one place; no selection; 262,144 rows | The exported storm, 100,000 | 95 | 82 |

I had guessed a gain of 40. Adding a row costs 17 ns and not 9, and a group 100 ns to match and merge, since a fifth of the rows are spread over all 10,000 feeders. The first row of the table is why each batch now reckons
whether its subtotals paid, and why they are tried ever more seldom where they did not. So there is no gain at 2M records a second.

**Exact sums.** Adding a large constant to a double rounds it at a fixed bit, and leaves that part in the low bits of the sum. So both parts add up as integers, which can also be taken back if a value turns out
not to fit. Sizes may differ by 2^35. Past that, or with a NULL, the state goes on in the usual way.

**Filters that move.** The index may plan a filter again between blocks. One that joined a route then would meet the earlier rows twice, so a route takes no new filter while it has subtotals to come.

**Not built.** Narrow cells, and thresholds on the encoded digits. What is left of 82 ns is decoding 14, the subtotals 25, the ladder and the sums by meter 38, and alerts 5. No loop there takes over 10 ns, and this machine's
noise hides a gain of less than 5.
