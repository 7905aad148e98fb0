# `KafkaTest` failed by chance

## How it showed
Now and then, on a busy machine. The output of those runs was not at hand, so causes were sought by staging them, and two were found.

## Causes
- **It wrote to topics that the broker had not made yet.** The controller answers a creation first. The broker can then refuse a producer's first batch and take its second, after which the first is out of sequence
  for good. With the test's own broker, 4 of 60 new topics lost the first 549 of 6,000 messages, and the test would wait for them until its time ran out. In 2 of 60, describing the new topic failed.
- The test that kills connectors was open to [a fault of `kafka out`](kafka-row-without-its-cursor.md), which needs a thread to lose its core at one point.

## Fix
`KafkaBroker.awaitPartitions` waits until each new partition answers. With that wait, none of 60 topics lost a message. No assertion or limit changed.
