# Kafka: merge the partitions by stamp, and stop on every loss

## The problem

Each fetch gives about as many bytes from each partition, so a quiet one covers more time than a busy one. With one meter in one partition and fourteen in another,
the first carried a watermark on the data hours ahead. 93% of the rows were late, and an hour's count was 3,600 where it should be 54,000. It is now 54,000, with no late row of 217,800.

## Keeping the order

Only the last option was built. The others were ruled out on paper.

| Option | Where it fails |
|---|---|
| Merge by Kafka's own timestamps | In a backfill they say when a row was sent |
| Merge, and still write each partition in a request of its own | One request may be judged after another has moved the watermark, so a round can span only the delay. With no delay that is a round trip for each distinct stamp |
| A flag for requests that must not move the watermark | It changes the server, hides most stamps from the `max_jump` rule, and leaves the log out of order for alarms whose keys span partitions |
| One position that lists every offset | A position has 256 characters, which is about 20 partitions. A request line's 8 KiB would hold a few hundred |
| **One request with all the rows, after a note in each partition's position** | A second round trip for each write |

`TopicPositions` has the protocol. The trap was a rival that overwrites a note just before its round is written, which would repeat rows. So a copy first writes an empty round, and
acts on what it read only if that succeeds. The positions of 0.1.0 are plain marks, and need no conversion. A 0.1.0 connector that meets a note stops.

All streams take this path, so there is one to test. `ConnectorBenchmark` on 4 shared cores, one run each:

| | Before | After |
|---|---|---|
| In, rows a second | 873,000 | 768,000 |
| Topic to topic, median and p99 in ms | 20, 42 | 30, 50 |
| Out, rows a second. Its path for rows is unchanged, so this shows the noise | 950,000 | 850,000 |

A stream whose watermark follows the data also parses each message twice. That was not measured.

## Idle partitions

No rule can both close windows beside an empty partition and take whatever it sends later.

| A partition is passed over | Where it fails |
|---|---|
| Never | One empty partition stops the topic for good |
| When it has nothing unread | A backfill that is still being sent reaches one partition a few milliseconds before the next |
| After 5 s without a fetched message | A slow broker or an open transaction looks the same. After a lull all are idle, and the first to wake races ahead |
| **After 5 s of silence while others had messages, if a broker then says that nothing is unread** | A partition that sleeps for longer and wakes with old stamps gives late rows, which the connector logs. Rows beside a quiet partition wait for up to 5 s |

A plain merge has a fault of its own: one stamp from a wrong clock waits at the head of its partition, and every row behind it comes late. So stamps that the stream would not believe
do not wait.

One guess was wrong: that any fetched message shows a partition to be awake. With 60 partitions and two copies that took over from each other, each fetched the same last messages again and
waited anew, and 1,003 of 400,000 rows were still unwritten a minute after the last was sent. Only a message that is new to a copy counts now.
That run, with a copy killed ten times while the rows were sent, then gave every row once, in order and on time, in three runs of three. But two copies still hold each other up:
the last row went in 32 s after it was sent, and once no row was written for 15 s.

## Losses

| Loss | Why it was unseen | Now |
|---|---|---|
| Messages deleted from a new partition | It began at its first offset that was left | It begins at 0, and the usual check finds the rest |
| A source topic replaced while the connector was down or retrying | Positions go by the topic's id, so it looked like a first start | The stream keeps the id under the cluster's id and the topic's name. The name alone would have refused two regions that feed one stream |
| A tombstone | It was rejected, and its row went on joining | It deletes. One whose key cannot be read stops the connector, since rejecting it gives wrong joins |
| Compacted results | All of a query's rows share a key | Refused at the start, and checked every second. A key for each row would spread a query over partitions |
| Deleted cursors | Every query looked new | The first entry names the results topic's id. Its absence shows the loss even if a broker has made the topic again and later cursors are in it. A header tells those from 0.1.0's, which have no such entry |

Three remain. A tombstone that Kafka removes before it is read leaves only a gap, like any compaction. Cursors that are deleted before the first result is written look like a first start.
A topic that was replaced before this version first read it has no id on record.

## The hanging transaction, reviewed

The kill test was [changed](connectors.md#a-broker-that-left-a-transaction-hanging) to restart the broker only once its controller has missed it. By the log that is quoted there, the fault that this avoids is
Kafka's, and no client can mend it. The test kept all its assertions. But it left the connector's answer untested, and that had a hole: it looked only at the cursors' topic. With a transaction hanging in
the results alone, it would have gone on without a word while readers were blocked. It now waits for every partition of both topics after fencing, and a test holds a transaction open to show that it stops.
It still looks only when it starts or takes over.

## Tombstones that expire unread

Kafka removes a tombstone `delete.retention.ms` after compacting it, and leaves only a hole in the offsets. Superseded values and transaction markers leave holes too.

| Rule | Verdict |
|---|---|
| Stop at any hole | Every compacted topic has them |
| Go by the messages' timestamps | Producers set those, and the one that matters is gone |
| Stop after any long absence | A quiet topic would stop it for nothing |
| **Stop at a hole, if the table was last up to date longer ago than that** | Built. The time is a position of the table, noted ten times in a tombstone's life |

## A broker's own fault

Kafka 4.4.0 can leave a transaction hanging when it is killed and is back before its controller misses it. If that is in only one of the two topics, aborting it can lose or repeat that transaction's rows, so the connector stops and leaves it to an operator.
