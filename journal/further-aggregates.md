# Variances, distinct counts and percentiles

## Problem

Every aggregate must give the same bits however records were split into partials, and windows slide by merging, never by
subtracting. The usual methods fail that. Welford's update and Chan's merge round at each step, and a t-digest depends on the order of
its input. HyperLogLog does not, but it is an estimate, and `COUNT(DISTINCT)` is expected to be exact.

## Variance

With Σx and Σx² exact, the textbook formula cancels nothing, and one division rounds. A square has 106 bits, which is all that the
[two-double sum](exact-sums.md) holds, so a sum of squares would spill to `BigInteger` almost at once. Instead a fused multiply-add splits
each square into its rounded value and its error, and each goes to a sum of its own. Values outside 2^-480 to 2^500, and integers past
2^53, go straight to the spill.

Folding took 36 ns a record against 13 for `AVG`, in the quietest run. Finishing uses `BigInteger`, and added about 2.7 µs to each row.

## COUNT(DISTINCT) and percentiles

| Option | Verdict |
|---|---|
| A set of values in each cell | Not built. A pane's cell is [stretched](shared-panes.md) to cover all later panes, so each pane would hold nearly the whole window's set, and each merge would copy one |
| Group by the argument too, and roll up when the window closes | Chosen |

The second needed no change to folding, partials, combining or checkpoints. The limit on groups bounds it, and stops every replica at
the same window. The work meter sees its true cost, so a dear one moves to a heavy lane. Its weakness is that every distinct value is
read for every window. With 10,000 queries, `COUNT(DISTINCT meter_id)` took 344 ns a record, against 630 for returning each meter's peak and
29 for `AVG`. `MEDIAN(voltage)` took 1,132, and 152 on whole volts.

## Checks

The naive reference takes the variance from deviations in `BigDecimal`, and must agree bit for bit. DuckDB checks the meaning, to
12 digits. Both passed on their first run.

## Is the storm slower?

Four pairs of `storm-10M` runs, side by side on any of 18 busy cores, said yes: the new code was 8% to 27% slower each time. It also had
other changes. Six more rounds of single commits ranged from 75 to 181 ns a record with no order among them. Pinning the old and the new
to the **same** core at once gives both the same neighbours. Three such pairs for each change, with a load average of 85:

| Change | ns a record, before | after | CPU seconds of the process, before | after |
|---|---|---|---|---|
| Schema versions | 298, 360, 362 | 292, 348, 358 | 35.4, 33.4, 36.5 | 34.9, 35.3, 35.8 |
| These aggregates | 389, 336, 242 | 369, 305, 229 | 32.7, 35.3, 33.9 | 35.1, 35.6, 34.3 |

The two measures disagree in sign, by -7% to +3% in total, so any difference is below what this box can show.
