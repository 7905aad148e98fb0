# The watermark's hold lapses while a node restarts empty

## How it showed
`python3 -m promises local --seed 8111` on 070dbdb3, on starved cores. While a node restarted on an empty disk, the hold lapsed for 300 ms though requests
still waited in that node. 19 rows that were sent on time were late, in unmarked windows, and two windows on `accepted_at` lacked their mark. It broke P22 and P23.

## Cause
It is of [W2's kind](w2-own-delay-unmarked.md). The node reported to the leader, and was admitted, 3.4 s before the tick that admitted it reached its own view.
In between, `SilenceWatch` no longer took it for silent, and its own `HoldUps` got no sign through. So nothing renewed the hold, which ran out after its 2.5 s of grace.

The empty disk was a wrong lead, and only made the wait long. 64 simulations of wiped, slow and paused restarts showed nothing, and nor did a real run (seed 8215).
Delaying the ticks to a node that has just been admitted does show it: 60 late rows, and two short windows with no mark.

## Fix
A node's report says how long rows have waited in it while its signs could not get through: it has yet to see its own start, it has had no tick for
0.45 s, or a sign has had no receipt for as long. The leader holds every stream for that, up to the usual bound, and then marks.

A node that is behind had a second way to stay quiet. It took a stream that its view lacked for a wrong name, and gave the id of a dropped stream for
one that had been created again. The wait to look a name up now counts too.

Waiting for every member that is not yet `admitted` was the first idea. It would hold every stream whenever a node is added.

## Tests
In `HeldUpRowsTest`: `aNodeThatReportsBeforeItHasSeenItsOwnStartIsWaitedFor`, `aNewNodeThatHasYetToSeeItsStartHoldsOnlyIfRowsWaitInIt`,
`aNodeWhoseViewLacksTheStreamIsWaitedFor` and `rowsForAStreamThatDoesNotExistHoldNothing`.

## Cost
One more number in each report. Rows that wait in such a node hold all streams, since it cannot say which is theirs.
