# `kafka out` repeated rows or lost notices after an unclean election

**Found by** a model testing the connectors, on three real brokers.

**How it showed.** If the cursors' topic lost its end while the connector ran, a quiet query's last rows were written again at the next start. If the losses' topic did, two of eight late rows were told nowhere.

**Cause.** Only the results' offsets were watched for going back.

**Fix.** `WrittenEnds` watches all three topics by one rule, before each commit and once a second. It counts each transaction's marker, so a marker that takes a lost message's place hides nothing. The connector then starts afresh, which recovers the cursors or stops.

**Test.** `TransactionTest.itIsCommittedOnlyIfItsPartitionHasKeptTheLastOne`. The elections were run by hand.

**Cost.** One or two more questions to the brokers each second.
