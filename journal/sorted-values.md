# Keeping the values of percentiles sorted

## Problem

A percentile or distinct aggregate made [each value a group](further-aggregates.md). Where values seldom repeat, every window sorted millions of new groups by comparing their keys,
and decoded all the others. One p95 by feeder, sliding over 10 s, cost 12 µs a record, nearly all of it in closing, and kept 146 bytes a value.

## Options

| Option | Verdict |
|---|---|
| A sketch | Not exact |
| Sort the groups by radix, and keep the rest | Not built. Every window would still decode every value's key |
| A list of values as a state in each cell | Not built. Panes are stretched, so each would hold the whole window |
| Sorted panes, and a selection across them at each close | Not built. It is the cheapest for ten panes, but costs by their number, so a day of one-second slides would be slower than before. It cannot count distinct values |
| **Sorted panes, and a sorted total that slides** | Chosen. One pass adds the new pane and takes the old one away. Counts are integers, so that is exact. It never reads more than the groups did, and it serves all five aggregates |

Partials did not change, so folding, combining and measured time know nothing of this. A text is only counted, so a number stands for it, and texts that no pane has are forgotten each time that they double.
A fold keeps four totals. A window that has none starts from the nearest.

The old form stays, for three reasons. An earlier release can read only that from a checkpoint. Its stretched panes cannot be taken apart, so after an upgrade both forms take the rows until no window needs the old one.
And a query that groups by the value shares the fold.

## Results

`EngineBenchmark` with `-Dwarmup=13 -Dseconds=6`, in ns of one thread's CPU for each record, at 1M a second. These are single runs on a machine with a load average of 60, where runs differ by up to a third.

| Workload | Before | After | Of that, in the shard: before, after | State, MB: before, after |
|---|---|---|---|---|
| `p95-by-feeder`: 10,000 keys, 10 slides | 12,131 | 476 | 11,939, 230 | 1,463, 314 |
| `p95-by-meter`: 2M keys | 16,511 | 1,619 | 16,154, 1,264 | 1,488, 568 |
| `p95-tumbling` | 2,132 | 328 | 1,904, 92 | 56, 37 |
| `distinct-numbers`: each value comes 5 times | 549 | 326 | 382, 132 | 55, 97 |
| `distinct-texts` | 1,456 | 815 | 904, 271 | 93, 179 |
| `agg-median`: 10,000 queries, about 120 values each | 345 | 279 | 191, 142 | 81, 117 |
| `agg-distinct`: the same, with 200 | 222 | 247 | 159, 188 | 62, 122 |
| `agg-median-rounded`: the same, with 15 | 134 | 186 | 47, 95 | 16, 36 |

**Where values repeat in every pane, the state is up to twice as large, and tiny folds are up to 40% slower.** A pane names its values, where a tile had one bit for each, and a fold has more objects to fetch.
Choosing the form by the number of values would avoid that, but a fold that grew would be slow for a whole window, which may be a day.

| Step | By itself |
|---|---|
| Dealing values into buckets, in place of the library's radix sort | The sort fell to 17 ns a value. Whole runs differed by less than their noise |
| A window shares the fold's keys, and does not copy them into a table of its own | `p95-by-meter` 2,243 to 1,619 |
| On a real node, where the query is sliced: comparing keys with the slices' bounds by their first eight bytes | Dealing rows to slices fell from 1.27 times the cost of hashing them to 0.75, in one profile of each |

On one real node of three cores at about 1.75M records a second, the p95's results were at worst 8.0 s behind before and 2.4 s after. Over 40 s the lag stayed at 2 to 3.5 s and did not grow, with 1.6 cores in use. The query
runs in slices in the background there, and why they stay behind was not found. `run` gave a p95 and a distinct count of 5M rows in 9.7 s, against 36.9 in release 0.5.0, with the same output.

Half of what is left is the fold, which hashes each pair of a key and a value. It runs once and on any node, where a shard runs three times, so it was left alone.

## Sessions

They still keep every record. A profile put under a fifth of their cost in keeping them. The rest is what every sequence pays: each record is a group of its own, is sorted, and passes through the log again.
Running totals in the session would spare the state and the second half of that. They were not built, because the subquery would then depend on the aggregates. Queries of one request would stop sharing it, and a replacement
that adds an aggregate could no longer take over. A design must keep both.

## Wrong guesses

A checkpoint first sorted the loose values, and a restore left no spare room. So a restored replica was a fifth smaller, got past a limit that the others had met, and they had to follow it with no limit.
`TightWindowsTest` caught that. A checkpoint now changes nothing, and an array's room goes by its size alone.

The first version took a fold to have one number of keys. Seed 100,030 of `RandomisedEngineTest` showed that `GROUP BY a, b` with a count shares its fold with `MEDIAN(b)` by `a`.
That also uncovered [a wrong answer](bugs/shared-rollup-keys.md).
