# E12: `kafka in` made interval readings late, though each partition was in order

## How it showed
An independent tester of the clients sent rounds of 15-minute readings through two partitions. All of a round had one stamp, a round took 11 s to arrive, and one gateway was 1 s behind the other.
Windows of 1,100 rows counted 1,050, unmarked.

## Cause
[The fix of E7](e7-kafka-in-stalls-and-reorders.md) passed over a partition whose stamps advanced slower than twice real time, once another was a minute ahead. Stamps that stood still fitted that,
and the pace was measured beforehand, so the partition was passed the moment that another showed the next round.

## What was tried first
`Lag` guessed whether a partition that held others up was a slow clock, a round or a replay, and `Outages` probed every broker each second to tell an idle partition from one that Kafka held up. Four testers
each found another input that fooled them: stamps that crept, a backlog before a stopped clock, a replay that stumbled, and a frozen leader. Three cases stayed open, since they give just what an unused partition or a slow clock gives:
a pause of 5 s, a follower that answers clients but does not fetch, and a replay that is slow for 30 s. Each wrong guess left windows short, with no mark. Marking every window beside a passed partition would have marked all results of a topic that has an unused one.

The wait could not be longer than 5 s, because holding the watermark back meant holding the rows back, and alerts with them.

## Fix
The connector now states its progress, so the watermark waits and the rows need not. `DataProgress` has the rule: a partition that is read to its end counts as having reached whatever was in the topic 45 s ago. Late rows
are told in notices, so a wait that was too short no longer ends in silence. `Lag` and `Outages` are gone.

The plain rule needed these additions:

| The plain rule | Went wrong | So |
|---|---|---|
| Counted from when a message was fetched | A replay beside an empty partition would take 45 s for each fetch | It counts from when the message was in Kafka, by end offsets that are noted every second |
| Passed every partition that is at its end | A replay that is still being sent, and a round of readings that is two minutes behind, had been right and would have been late | `isOnItsWay` keeps waiting for those, and for a partition that is under a minute behind |
| Counted all time | An outage of Kafka would use the wait up before the producers were back | A gap between two looks counts as 2 s at most |
| Stated a time for ever | A quiet topic would stop the stream's other producers | It states `end` after 45 s with nothing new |
| Let rows go a minute past the progress | Each reading of a sparse topic would wait 45 s | The minute counts from the first stamp that is ahead |
| Let every row go at once | Without a Kafka key, one meter's readings are in any partitions, and an alarm needs them in order | Those still wait 5 s for a silent partition |

## Tests
`MergeTest` plays the stream's part, and asserts that no row is behind the watermark that the statements allow. `KafkaOutageTest` has real brokers.

## Cost
Results on a data watermark are 45 s later beside a silent partition, where they were up to 5 s later. The same goes for the end of a replay whose last row is in one partition only.

At first that went for a partition that had never had a message too, so a topic with few keys had every result 45 s late for good. No rule can tell such a partition from one whose producer is about to start. But once the others have had
messages for 45 s, it now counts as having reached all that the topic had at the last look. That can make its first rows late, once in its life, and they are told. Passing every partition that has been silent for 45 s in the same way
was rejected: a sparse one that is a few seconds behind would give notices all day.

Two inputs that were waited for now get notices instead: a replay that stays under twice real speed for 45 s beside other history, and a partition that has too few replicas in step for over 45 s.
