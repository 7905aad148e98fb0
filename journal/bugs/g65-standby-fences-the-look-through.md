# G65: two copies of `kafka in` never got through a backlog of millions of keys

**Found by** a model testing the fix of G57.

**How it showed.** Two copies on heaps of 1 GB wrote none of 4 million rows in 120 s, and changed hands 22 times. On a heap of 128 MB, a single copy ran out of memory. Release 0.4.0 read both backlogs.

**Cause.** The writer showed no life while it looked through the backlog, and collecting a heap full of keys stopped it for over a second. Its standby took over, began the look afresh, and met the same pause.
Each of its two consumers fetched 16 MB at a time, whatever the heap.

**Fix.** The pulse beats during a look. While the writer has seen over 500,000 messages that it has yet to write, the pulse also says that it may pause, and a standby then waits for 20 s of silence. A consumer fetches at most a 32nd of the heap. To limit only the one that looks ahead was not enough.

A tester showed that the first fix left that warning standing when the writer was cut off from Kafka. It restated its progress every 16 s, so its standby never took over. Restating now takes the warning back.

**Rejected.** To wait longer after each lost turn. A standby cannot tell when the backlog is over, so later takeovers would be slow too.

**Cost.** If a writer dies in such a backlog, the next begins after 20 s. A standby of release 0.4.0 does not watch the pulse.

**Tests.** `KafkaCopiesTest.aStandbyWaitsLongerWhileTheWriterWarnsOfPauses` and `TopicPositionsTest`. The whole case takes minutes and depends on the machine's speed, so it was rerun by hand.
