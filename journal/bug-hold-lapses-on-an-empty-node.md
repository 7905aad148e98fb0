# The watermark's hold lapses while a node restarts empty (open)

## How it showed
`python3 -m promises local --seed 8111` on 070dbdb3, on starved cores. While a node restarted on an empty disk, the hold lapsed for 300 ms though requests
still waited in that node. 19 rows that were sent on time were late, in unmarked windows, and two windows on `accepted_at` lacked their mark. It broke P22 and P23.

## Cause
It is of [W2's kind](bug-w2-own-delay-unmarked.md). The node reported to the leader, and was admitted, 3.4 s before the tick that admitted it reached its own view.
In between, `SilenceWatch` no longer took it for silent, and its own `HoldUps` got no sign through. So nothing renewed the hold, which ran out after its 2.5 s of grace.

The empty disk was a wrong lead, and only made the wait long. 64 simulations of wiped, slow and paused restarts showed nothing, and nor did a real run (seed 8215).
Delaying the ticks to a node that has just been admitted does show it: 60 late rows, and two short windows with no mark.

## Test
`HeldUpRowsTest.aNodeThatReportsBeforeItHasSeenItsOwnStartIsWaitedFor`, which is expected to fail.

## Fix to try
`SilenceWatch` can go on waiting for a member whose report says that it is not yet `admitted`. That is the leader's decision, so no replay changes.
It needs a bound, and adding a new node should mark nothing.
