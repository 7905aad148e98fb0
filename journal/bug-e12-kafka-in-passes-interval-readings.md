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

A replay whose first 5 s went at under twice real speed still looked like a slow clock. The only reason to pass such a partition is that live results wait behind it. So if the message that waits is history too, by
Kafka's own timestamp, the watch lasts an hour, and otherwise 30 s (`aReplayThatStartsSlowlyIsWaitedFor`). Waiting an hour in every case was dropped: one gateway with no summer time would then keep the whole topic an hour behind.

## Kafka's own delay
A partition was passed once it had been read to the end that its leader gave. But a leader gives only what every replica in step has. With two real brokers, a follower was killed: for the 9 s until Kafka gave it up, its
partition looked idle, and the message that waited in the leader was then late. A partition that refuses messages for want of replicas looks the same, and so does one whose leader has just come back, before its producers have.

`Outages` now asks each replica's broker a small question every second, and reads the leaders and replicas from the topic's description. A partition with any such sign is not passed until 45 s after the last, as a
slow clock either. The tests are `KafkaOutageTest`, with real brokers, and `OutagesTest`.

It costs a request to each broker every second, and only where the watermark follows the data. A topic with an unused partition now waits through an outage of that partition, and 45 s more. That was 15 s at first, but an independent tester froze a leader, and its producers waited their default 30 s for it.

## Still open
A follower that answers clients but does not fetch from its leader gives no sign, and stays in step for 30 s (`KafkaOutageTest.soIsOneWhoseFollowerAnswersButDoesNotFetch`). Comparing the producers' last sequences on
leader and follower might show it, for producers that have them. That has not been tried.

The rest is silence or slowness of the producers themselves, while nothing is unread.
A replay that is slow for longer than that gives what a slow clock gives, and a partition that pauses for 5 s gives what an unused one gives. Both are passed, and their next rows may be late. The connector logs how many, and they are in
`<stream>_late`, but their windows have no mark. Marking every window beside a passed partition would mark all results of a topic that has an unused one. The tests are `aReplayThatIsSlowForLongBesideLiveMessagesIsWaitedFor`
and `aPartitionThatPausesIsWaitedFor`.

## Tests
`MergeTest`: `roundsOfReadingsAreWaitedFor`, `stampsThatCreepWithinARoundAreNoSlowClock`, `aClockThatHasStoppedIsPassedInTheEnd` and `aSlowClockThatShowsOnlyMinutesIsPassed`.

## Cost
A clock that has stopped, and whose rows are not late yet, holds up the topic once for up to an hour, where it could be 5 s. Until its stamp moves, nothing tells it from a long round.
A slow clock that is there from the first start holds it up once for 30 s, where it was 5 s, or for an hour beside history.
