# W13: a spreadsheet's day number was a time in 1970

**How it showed.** A body with 46389 for 2 January 2027 was accepted, as 46 seconds into 1970. It was on the first list of known bugs.

**Cause.** The check of units knew seconds, microseconds and nanoseconds, and the fast scanner left short numbers unchecked.

**Fix.** `EpochMillis.checkedInText` refuses the days from 1990 to 2059 in JSON, CSV and statements. Binary rows come from programs, and a stored `CAST` must give what it gave, so those are as they were.

**E35, the 26 multiples of 1,000.** Refusing the whole range would also refuse a program that counts 0, 5000, 10000 and so on, so at first whole seconds passed, and 47000 was read as 1970.
But such a program has other times in 1970, and an exporter has none. So since 0.4.0 `DayNumbers` refuses one of the 26 unless its body has another, or the stream does.

That a stream has any rows is not enough, since an exporter may have sent dates before. A flag in the sequencer would be one more stored state for a rare case. So a node that has seen no such time reads the stream's last batch, once.

**Test.** `DayNumbersTest` and `EpochUnitsTest`.

**Cost.** Other epoch numbers from 32,874 to 58,440 must be written as ISO 8601 times, and so must a program's very first time if it is one of the 26. Each text body's TIMESTAMP columns are read once more.

## E35: through Kafka

`kafka in` sends binary rows, so it judges the 26 itself. It rejects them until the topic has had another time in 1970, and stores that fact as a position in the stream.
Rejecting them always would take 26 rows from each program that counts seconds from 0.

It must judge a message alike when it reads it again after a crash, or the message could end in both streams or in neither. The stored fact is not enough for that, since partitions can be
merged in another order the second time. So the position in the stream of rejected rows, which already said how many columns had judged its messages, now also says whether they were judged strictly.

Unlike over HTTP, two of the 26 do not vouch for each other: where a slice ends is chance, so the verdict cannot rest on later messages. `KafkaInTest` has the cases, on a real broker.
