# G62: a second loss to compaction within a minute was not told

**Found by** a model testing the fix of [G53](g53-skipped-messages-untold.md).

**How it showed.** With `--skip-lost`, 49 rows were compacted away 20 s after a first loss. They had no log line, mark or notice.

**Cause.** A minute's quiet was meant for the log. It then held for reports too, though one covers only about 3 s.

**Fix.** A hole passes in silence only if it lies before its partition's end at an earlier report, or is met within a second of one.
A first fix judged only each fetch's first hole, and a tester showed that an old one there hid a new one behind it. So the search begins at that end.

**Cost.** With `--skip-lost`, a compacted topic that is written in transactions and has no `min.compaction.lag.ms` is reported up to once a second.

**Tests.** `KafkaChangedTopicsTest.eachLossToCompactionIsTold` and `PartitionFeedTest`.
