# The soak runs every node out of heap (open)

## How it showed
`python3 -m promises soak --seed 4711`, for 360 s on f50e4ecc, with three nodes of 1 GiB. After about five minutes all three ended with `OutOfMemoryError`,
and two did so again 40 s after their restart. It broke P39, P40, P41 and P43. A copy of the folders, started on 3 GiB, had every acknowledged record.
An earlier run of the same seed, on an earlier commit, ended no node.

## Cause
Not found. It was in the episode `long_text_4711_0_30`, with 21 queries over values of 15 MiB, just as its dropped queries were given up.
That all nodes ended together, and that two did again on replay, points at work that the log orders and that is outside the memory account. That is a guess.

## Fix and test
None has been tried, and only the soak shows it. The next step is to run that episode alone, with a heap dump.
