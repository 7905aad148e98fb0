# Exact sums: two doubles and a spill

## Problem

SUM of doubles must be the exact sum, rounded once, however the rows were split into partials. The storm adds three or four
values for each record, so this is an inner loop.

## Options

| Option | Verdict |
|---|---|
| 128-bit fixed point, as first designed | Not built. It needs one scale for all data, so a column of very small or very large values would always spill |
| A high and a low double, with a spill | Chosen. It holds 106 bits at the data's own scale and needs no conversion. One IEEE addition then rounds the total correctly |

Each addition takes one TwoSum step, and adds its error to the low double. If that is not exact, the pair is rebalanced, and only what still does not fit goes
to a `BigInteger`. Overflow takes the same path, so a total that passes through infinity on the way is still right.

## Measured

With `EngineBenchmark` (conditions in `engine-speed.md`), one group with SUM, MAX and COUNT of 17-digit doubles costs 15 to 18 ns a
record, decoding included. The bad case is one group whose values span far more than 106 bits. `SUM(POWER(a, 20))` of uniform values
cost 123 and 198 ns a record in two runs, POWER included. A third double would put that off, but makes every cell larger. It was not tried.
