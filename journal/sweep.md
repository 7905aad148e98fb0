# Sweeping the folds that share no shape

**The problem.** `varied` has 40,000 queries that each draw their own address, filter and select list, and a record matches 28 of them. Folding cost 4.4 to 5.2 µs a record, or about 165 ns a match,
of which arithmetic was 3%. No step stood out: each match was listed, sorted by template, sorted by fold, and unpacked. The cost was in having a list of matches.

**The design.** Rows wait, over batches, and are sorted by each *lead*: an expression on which many filters have a range. Each fold's candidates are then one stretch. The folds' programs lie in one array in
the same order, and run tight loops over tiles of 2,048 sorted rows. Groups go to ordinary tables, so naming, faults, bytes and the partial's format are the index's own.

All figures are `EngineBenchmark`'s ns a record up to the partial, for seed 7 at 600,000 records a second, on a Xeon VM with a load average of 50 to 70. Old and new ran side by side. Runs differ by 15%.

| Step | ns | What it showed |
|---|---|---|
| The index | 4,500 to 5,000 | |
| A prototype with kernels of its own, and no faults, masks, budgets or choice of leads | 1,120 to 1,310 | The mark to aim at |
| Sorted stretches through `Evaluator`, and each fold's own template | 4,350; 3,390 with twice the rows in a sweep | **No gain.** I had guessed 1,300. A visit to a fold cost 2 µs, in misses on its expression's tree and on arrays by slot in 200 templates |
| Arithmetic, ranges and tests of texts as flat steps, and templates whose slots are in the sweep's order | 2,525 | |
| Each fold's groups side by side (`ListedKey`), and folds of small shared templates swept too | 2,120 | Grouping fell from 570 to 320 ns |
| A comparison in place of arithmetic, in the test of a range | 2,190 | The compiler made a branch of it. Tests rose from 250 to 410 ns, so it was undone |
| With a node's compiler options, and an early sweep before each second's end | 2,150 | What landed |

A visit costs about 0.6 µs and a match 33 ns. What is left: states 410, grouping 370, tests 270, the alerts that stay in the index 300, arithmetic 220, sorting and gathering 200, writing partials 130.
The prototype is still ahead because it fuses NULL into its values, skips the check for faults, and keeps its cells outside the tables.

On three seeds, with the two engines side by side:

| `varied`, ns a record up to the partial | Seed 7 | Seed 52 | Seed 3 |
|---|---|---|---|
| With the sweep | 2,150 | 2,680 | 2,290 |
| With the index alone | 5,040 | 5,250 | 5,440 |

**One definition.** Steps call `Arithmetic` and the `AggregateState`s. Whatever has no step is left to `Evaluator` as an expression, so every query can be swept. A condition on one text column is evaluated until it
has met each of the column's first 62 texts, and is then a bit mask.

**Choosing.** Every fold starts in the index. A review tries each plan on 1,024 sampled rows, gives it the address with the fewest candidates, and keeps a lead only if its matches save twice what its sort costs. Folds
of large shared templates earn a lead nothing, so the storm and the other ten mixes are never swept, and their figures did not move. Keeping a plan beside the index costs `varied` 15 MB a thread, and a fifth more time to add its queries.

**Blame.** A sweep does earlier batches' work, so counting it against the batch in hand would blame cheap folds. It is excused from the allowance instead. A fold that costs over 100 units for each row that waited goes back
to the index for good, where the old rules find it. Bytes are blamed as before, since the tables are the same.

**Changes of queries.** Sweeping at each change would have made 20 more sweeps a second. Instead, a fold that changed while its rows waited has its stretch parted by time, into an entry for each part.

**The wait at an epoch's end.** A partial must first sweep what waits. A sweep is sized to about 60 ms of counted work, and one goes 30 ms before each whole second. At 600,000 records a second the last one took 25 to 85 ms
with the writing of the partial, against 15 to 35 for that alone. The index could not take that rate at all.

**A mistake.** The first version counted the room that it kept for rows as rows that wait. Under a node's limit of 32 MB, every block was then swept alone. The benchmark had no limit, and only a cluster's profile showed it.

**Not swept:** alerts, patterns, folds that join a table, lanes that close at each tick, and filters with no range, value or short list.

## On a cluster, it is not enough

The aim was 1.5M records a second on three nodes and 8 cores. These are single runs of 40,000 queries, under a profiler, while other work kept all 32 of the VM's cores busy. Neither was checked, since both were cut short.

| Build | Seed, offered | Taken, in each 5 s | Cores: folding, merging, closing, collector |
|---|---|---|---|
| With the mistake above | 102, 1.5M/s | 139,000 to 322,000/s | 2.2, 1.4, not noted, 0.8 |
| Without it, and with no extra workers on full cores | 103, 1M/s | 110,000 to 315,000/s | 1.45, 1.15, 1.04, 1.1 |

So windows now cost more than folding. Both costs are mostly fixed: each sweep visits nearly every fold that has a row, and each worker's partials are merged by three replicas. Seed 103 has 186,000 members and 42 matches a record,
and two thirds of its closing is rankings over many groups, which rings of a few dozen groups would not serve. The profile of a close is flat, with no method over 7%.

| Tried, or not | Finding |
|---|---|
| Finishing only the aggregates that a ranking reads, and states as a class in place of an interface | Windows cost 664 ns a record against 636, with merging 620 against 598 beside it. No gain, so it was dropped |
| A buffer for each lane, so that whole seconds are swept less often | Not built. On paper it halves the visits at 200,000 rows a second, and the extra sorts cost more than that at 500,000 |
| Rings for folds without keys | Not built. Those folds were 0.6 of the 2.2 cores of windows |
| Sliding only the state that is ranked by, and the others for the winners alone | Not built. It could save a third of a close, but an overflow in a loser's sum would no longer be counted |

A run with no profiler, at seed 7 and 600,000 a second, also failed on that busy machine. It took 323,000 to 439,000 a second, with a worst 5 s of 11,135 ms, on 1.9 cores of folding, 1.4 of windows,
0.9 of compilers and 0.75 of the collector. Of its 1,052,812 windows, none was wrong or missing. No quiet machine was tried.

A run of 10,000 queries at seed 211, with a node killed and restarted, had 260,050 windows checked, and none wrong or missing. Its machine was starved, so its delays mean nothing.
