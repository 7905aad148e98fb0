# The watermark's hold lapses while a node restarts empty (open)

## How it showed
`python3 -m promises local --seed 8111` on 070dbdb3, on starved cores. While a node restarted on an empty disk, the hold lapsed for 300 ms though requests
still waited in that node. 19 rows that were sent on time were late, in unmarked windows, and two windows on `accepted_at` lacked their mark. It broke P22 and P23.

## Cause
Not found. It is of [W2's kind](bug-w2-own-delay-unmarked.md): the cluster's own delay changes a result with no mark.

## Fix and test
None has been tried. One run on f50e4ecc that was aimed at it (seed 8215) did not show it. The next step is a simulation that sends rows through a node
from the moment it listens on an empty disk, under `NotOurDelay`.
