# P63: `kafka out` committed a row without its cursor, and then could not start

## How it showed
The promise check found it: `python3 -m promises local --kafka --seed 8213` on f50e4ecc, which kills the connector every few seconds. It came to exit with 1 at every start:
"has a row at offset 2228 that the cursors do not count". The message was true. The broker's log had a committed transaction with that row, and nothing of it in the cursors' topic.

## Cause
A race in Kafka's producer, 4.4.0. Its sending thread calls `nextRequest(accumulator.hasIncomplete())`, so it looks for unsent messages first, and for a commit after, with no lock
across the two. If the thread loses its core in between, a `send` and a `commitTransaction` can both arrive, and the commit goes out first. The messages join the next transaction.

The connector flushed its rows, which left that thread awake with nothing to send, and then sent the cursors and committed at once. So the cursors could run one transaction behind, which
showed only if a kill aborted that one.

The broker's log of seed 8213 was no longer at hand, so the cause was shown by staging it: a copy of the client that pauses for 10 ms just after that look, a real broker, and a kill every 1 to 2 s.
The old connector gave that very message after its first kill. The new one went through 15 kills, and finished both its own topic and the old one's with all 712 rows once and in order.

## Fix
- `Transaction` asks for a commit only once the brokers have acknowledged every message, so there is none to overtake.
- A topic that is already in that state is mended. `UncountedRows` compares the rows after the cursors, byte for byte, with what the cluster gives after them, and the export goes on
  from the first row that the topic lacks, even inside a window. If they differ, or the results have expired, it still stops. The same mends a hanging transaction that an operator aborted
  in the cursors' topic alone.

## Tests
`TransactionTest.noMessageIsUnderWayWhenTheCommitIsAskedFor`. With a real broker, `KafkaOutTest`: `rowsThatWereCommittedWithoutTheirCursorsAreNotWrittenAgain`,
`uncountedRowsAreFoundInAPartitionThatWasAdded` and `uncountedRowsWithAHoleAmongThemStopTheExport`.

## Wrong guess
That a killed writer's late request had joined its successor's transaction, as KIP-890 describes. One writer is enough.

## Cost
No more round trips, since the commit had to wait for those messages anyway.

## L40: the same for `lost` lines
That mending left a `lost` line to be written twice, since nothing read the topic of losses. No tester had shown it. A test that commits the line alone does, with or without a row after it.

The cursors now say where that topic ends, as they do for the results. At a start `WrittenLosses` reads on from there, and a line that it finds past its query's cursor is left out when the cluster gives it.
The stored end stays where it was until all those have come, so another restart finds them again. A hanging transaction in that topic, or a counted line that is gone, stops the export as it does for rows.

`KafkaOutLossTest.aLossThatWasCommittedWithoutItsCursor...`, `aCountedLoss...` and `aTopicOfLossesMayBeDeleted` test it. The connector needs the right to read the topic of losses, and reads all of it at each start until its end has been stored.
