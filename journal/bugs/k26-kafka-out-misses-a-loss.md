# K26: `kafka out` could skip or repeat rows without a word

## A transaction that hung in one topic

A broker that is killed can leave a transaction open in one of the two topics, after it was committed in the other. The connector stopped and told the operator to abort it. After that the
cursors and the results disagreed, and it went on: past rows that were aborted, or over rows whose cursors were.

Each transaction now also records where its rows end in each partition. At a start the connector reads on from there, and stops if that row is not committed. Later rows of its queries are [compared with the cluster's](kafka-row-without-its-cursor.md).
The test is `KafkaOutStopTest.aTransactionThatWasAbortedInOneTopicStopsTheExport`. It costs one more round trip to the broker in each transaction, since the offsets are known only once the rows are written.

Searching the results by the cursors' timestamps needs no new entry, but would read days of rows for a query that has been quiet.

## Cursors that are deleted before the first result

An empty topic of results with no cursors is also what a first start finds, so a connector that began "from now" began again, and missed what came between. It was on the first list of known bugs.

The first fix asked Kafka whether it knew the transactional id. But Kafka forgets an id after a week, and brokers before 3.0 cannot be asked.

The first start now writes one message to the results, and aborts it. The offset that it takes stays for as long as the topic does. So if the results have an offset and the cursors lack their first entry, they were lost, and the
connector stops. `--from-start` passes if the results have never had a committed message. That entry is committed before the aborted message, so a start that is killed in between is no false alarm.
The tests are `KafkaOutStopTest.cursorsThatAreDeletedBeforeTheFirstResultStopTheExport` and `ForgottenExportTest`.

A consumer with Kafka's default isolation sees that message, as it already saw the rows of any aborted transaction. A position in the cluster would be invisible, but needs the role `ingest`, which this connector does not have.

## Results that Kafka lost

An independent tester of the clients cut the end off the results' partition, as a broker's power cut does. The connector went on, and the topic lacked ten rows.

The check above let a counted row pass if it lay beyond the partition's end, which was meant for a newer writer that had gone on. The end is now asked for again once the cursors are read. A running connector asks once a second, and
also starts afresh if a new row lands at or before the last counted one. Only a fresh start decides, since the cursors may have lost their end too. The test is `KafkaOutTest.resultsThatKafkaHasLostStopTheExport`.
It costs two more requests to the broker a second.
