# K26: `kafka out` could skip or repeat rows without a word

## A transaction that hung in one topic

A broker that is killed can leave a transaction open in one of the two topics, after it was committed in the other. The connector stopped and told the operator to abort it. After that the
cursors and the results disagreed, and it went on: past rows that were aborted, or over rows whose cursors were.

Each transaction now also records where its rows end in each partition. At a start the connector reads on from there, and stops if that row is not committed, or if a later one of its queries is.
The test is `KafkaTest.aTransactionThatWasAbortedInOneTopicStopsTheExport`. It costs one more round trip to the broker in each transaction, since the offsets are known only once the rows are written.

Searching the results by the cursors' timestamps needs no new entry, but would read days of rows for a query that has been quiet.

## Still open: cursors that are deleted before the first result

An empty topic of results with no cursors is also what a first start finds, so a connector that began "from now" begins again, and misses what came between.
`cursorsThatAreDeletedBeforeTheFirstResultStopTheExport` shows it. Each third place for a marker has a price that was judged worse so far:

- An aborted message in the results would be seen by every consumer that has Kafka's default isolation.
- A position in the cluster needs the role `ingest`, which this connector does not have.
- The transactional id's epoch needs another grant, and Kafka forgets it after a week. That would cover most cases, and is the next thing to try.
