# E7: one partition held up a topic, and `kafka in` made rows late or a table stale

It was on the first list of known bugs.

| How it showed | Cause | Fix |
|---|---|---|
| A gateway with a clock in 2000 let none of another partition's 45 rows in | The merge waited for the lowest stamp, and judged lateness against a watermark of 0 | A stamp behind the stream's real watermark counts as none |
| A steady flow of unreadable messages did the same | A partition was idle only at an instant when it had nothing unread | It is idle once it has been read to where it ended when asked, for the messages that were fetched before the asking |
| A stamp a week ahead, last in its fetch, made the 28 rows behind it late | The look-ahead saw only that fetch, and the partition was then paused behind the stamp | Such a jump holds the others back, while the partition is fetched further, for up to 5 s |
| Two copies made on-time rows late | They deposed each other every 2 s, and sometimes both slept | One writes, and shows a sign of life. The other only watches the position. Taking over is conditional on the position that was watched, so only one of two can |
| After a partition was added, 39 of 100 keys kept an older value | A table's messages had no stamps, so a backlog drained partition by partition | They are merged by Kafka's timestamps. A table needs no patience, since a key's earlier change was in Kafka first |

## Tried and left

- Writing a jump at once is simpler, but a real hole in one partition's history would then move the watermark past the others' rows.
- Judging by the watermark alone was not enough. An independent review started the connector with the slow clock already there, and the watermark followed that clock. So a partition that is over a minute
  behind, and whose stamps advance at less than twice the pace of real time, is passed too. A replay advances faster, and is still waited for.
- The first version also called a partition idle while its own stamped message was waiting. `aPartitionWithUnreadMessagesIsNeverIdle` caught that.

## Tests

`MergeTest`: `aPartitionWhoseRowsAreAllLateHoldsNothingUp`, `aPartitionThatIsNeverAtItsEndIsIdleIfItGivesNoStamps`, `aWildStampAtTheEndOfAFetchLetsNoRowsPassThoseBehindIt`. With a real broker, `KafkaInTest`:
`aSecondCopyStandsByUntilTheFirstIsGone` and `aKeysChangesKeepTheirOrderAcrossAnAddedPartition`.

## Cost

An idle connector writes up to four empty requests a second. One that is started again waits about 1.5 s before it writes. Each write to a table asks the broker for end offsets, and an open
transaction in one of its partitions holds the others until it ends.
