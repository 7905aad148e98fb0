# E12: `kafka in` made interval readings late, though each partition was in order

## How it showed
An independent tester of the clients sent rounds of 15-minute readings through two partitions. All of a round had one stamp, a round took 11 s to arrive, and one gateway was 1 s behind the other.
Windows of 1,100 rows counted 1,050, unmarked.

## Cause
[The fix of E7](bug-e7-kafka-in-stalls-and-reorders.md) passed over a partition whose stamps advanced slower than twice real time, once another was a minute ahead. Stamps that stood still fitted that,
and the pace was measured beforehand, so the partition was passed the moment that another showed the next round.

## Fix
`Lag` watches a partition only from when it begins to hold others up, and for at least 5 s. A slow clock must advance in that time, at a quarter of real time's pace or more: at first any advance counted, and a second tester made rows late with stamps that crept by milliseconds. One stamp that stays is waited for as long as the others are ahead of it,
since a right clock would by then have got there. That also ends a wait that had no end: for a clock that stopped less than a minute behind the next message.

The fix for creeping stamps measured the pace from the start of the watch. A third tester gave a partition a day's backlog and then a stopped clock, which would have held the topic for 12 hours. The watch now
begins again after a stretch that was faster than a clock (`aBacklogBeforeAClockStops...`). That in turn took a replay for a slow clock if it paused for 4 s in 5, and made 56 of 110 rows late. So after such a
stretch the watch lasts a minute (`aReplayThatStumbles...`). A fourth tester paused just after the replay had passed another partition's round, which wiped that memory. It is now kept (`norIsOneThatStumbles...`).
A replay whose first 5 s go at under twice real speed still looks like a slow clock.

## Tests
`MergeTest`: `roundsOfReadingsAreWaitedFor`, `stampsThatCreepWithinARoundAreNoSlowClock`, `aClockThatHasStoppedIsPassedInTheEnd` and `aSlowClockThatShowsOnlyMinutesIsPassed`.

## Cost
A clock that has stopped, and whose rows are not late yet, holds up the topic once for up to an hour, where it could be 5 s. Until its stamp moves, nothing tells it from a long round.
