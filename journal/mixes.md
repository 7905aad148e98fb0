# Mixes are data, and the reference knows where each query can match

**Problem.** The storm's filters are nearly all `column = constant`. Other realistic workloads held as little as 0.3% of their rates, and the
project's own field workloads had missed that, being small and run on the engine alone. A full-size mix must still have every answer
checked, and 40,000 queries on 84M records is 3 × 10^12 tests.

| Option for the check | Why not, or why |
|---|---|
| A reference written for each mix, as the storm has | Fast, but ten of them, and none possible for a drawn mix |
| A general index in the reference | A second engine, open to the same mistakes as the first |
| Check a sample of queries | A bound that is off by one rounding spoils few windows |
| **The generator says which sites a query can match** | Chosen. A record is tried on about a dozen queries, by plain closures that were built beside the SQL |

Wrong knowledge would make the reference miss rows that the engine has, which fails the run. It could hide a fault only if the engine missed
the same rows, so a naive pass tries up to 10^8 pairs of a query and a record, and fails the run on a match outside the named sites.
`usage`, the largest in state, took 7 s to check for 11M records and a million windows on 8 cores.

**Sites have the even slots.** Every kind of key, whether id, path, host, map square or set point, is a function of a slot. A near miss is then
the same code given an odd slot, and lies between two real keys in whatever order an index uses. That alone would be too easy for a hash
table, so half of those that have a threshold name a real site, and a level just past the highest.

**A mix rides on the storm's readings.** It takes the meter and the random bits of each, so skew, shuffling, ramps, faults and shares needed
no change. The price is that no query spans regions. The `whale`'s two do, and have a small reference of their own.

**What the first runs found.** `process` had 4,876 wrong windows of 9,393. The new reference was suspected first, wrongly: release 0.1.0 gave
the same, and counted 81% of all records for a query on three sites. In `a / b BETWEEN x AND y` the index took only the lower bound, because a
division after the first condition may need a guard, and then both bounds were removed from what is retested. The reference did have one
mistake: an alarm on a stream with a watermark is timed by it unless told otherwise.

**The whale's baseline.** One run cannot have the hour-long window both full and absent, except in turn. So both queries stand from the start,
and are dropped in mid-storm. A shorter warm-up shortens the slide and keeps the 60 panes.

**The flood.** On four-core machines 24 queries can keep up. More with all rows would test the driver, which already reads 6M rows a second
for them. The 96 added do the same work and give one row. That size is an estimate, and the run fails if the flood keeps up.

## Runs that were aborted, and then called wrong

Cold runs of `assets` and `drawn` reported up to 48,456 wrong and 219,726 missing windows ([the list](runs/figures-0.2.0.md#aborted-runs)). Both were the driver's doing.
It threw on an ack with late records before it noted the request, so the reference lacked records that the cluster had. And once a run had failed it waited for no
more results, but checked up to the last record.

An ack gives only a count of late records. One watermark judges a whole request, so they are its oldest, and the reference can tell which. A count that no watermark
could give is wrong. So is a window that lacks a record which was sent on time, unless it is marked. A query that ends in an error owes its windows up to the last
that it gave, or its subscription's progress if that is later. Late records and errors still fail the run.

Nine of the twelve seeds were run again on new nodes that shared five cores, with a calm of 15 s. None had a wrong window.

| Seeds | Late records | Outcome |
|---|---|---|
| `assets` 522125, 480998; `drawn` 53605, 97692, 295173, 993760 | 1.3M to 14M | Every window right. None of the late records had been sent on time |
| `assets` 446798 | None | Every window right |
| `drawn` 815540, 744320 | 4M; not noted | The driver gave up after 30 s with no progress, so 267,197 and 555,800 windows were missing |

Those two have filters with arithmetic, and the windows that were missing were of such queries. We take it that they were forked off a cold index, and starved; the forks were not
counted. Since [hulls](matching.md#hulls), both seeds finish with every window right. 522125 on three cores had 328 late records that were sent on time, and every window that lacked one was marked.

## The storm's first second

`process` held 3M records a second with a p99 of 104 to 177 ms, but its first two seconds had 539 and 477. A node calls on its second worker just then, and that worker's index had seen no rows: the first worker had spent about 200 ms
on splitting leaves when the calm began. So the next two workers now fold copies of a few batches beforehand. One index for all workers would need no practice, but rows change it, so it would need locks.

## Where the mixes stand after booklets

Three new nodes shared 8 cores of a quiet 32-core VM with JDK 17, beside a second such cluster, for 20 s of calm and 15 s of storm. Each cell is one run. The figure is the p99 of the storm's worst 5 s, in ms.

| Mix | Before booklets | After |
|---|---|---|
| `process`, 3M/s | 377, in its first two seconds | 143, and the whole verdict passed |
| `latency`, 6M/s † | Took the rate | Took the rate |
| `payments`, 3M/s † ‡ | Fell behind | Took the rate |
| `usage`, 6M/s ‡ | Fell behind † | 5,375 |
| `drawn`, seed 83, 3M/s | 11,327 | 11,647 |
| `varied`, seed 52, 1M/s † | Took 0.3M/s | Took 0.5M/s |

† Ended before its check, so there is no verdict. ‡ The VM's host was busy.

No step of `drawn` or `varied` takes much over a tenth of the workers' time now. A record of `drawn` costs 0.8 µs in the engine alone, but folding it costs about 3 µs in a new cluster's calm.
The likely causes are small blocks, cold caches and code that is not compiled yet. The collector took 0.8 to 1.1 cores in the storms of `usage` and `drawn`.

Beside the folds, `kafka in` took 344,000 rows a second at 1.8 µs of its own CPU a row, with a broker and three nodes on the same six busy cores. One message went from topic to topic in 52 ms, with a p99 of 93.
Over PostgreSQL's protocol, `SELECT 1` took 2 ms. With a million rows kept, the last ten took 141 ms, a count 140, a grouping 210 and all of them 608.
On those cores a layer added about 18 ms. 10,000 readers of one query had a p99 of 217 ms, and one reader of a million keys had 146.
