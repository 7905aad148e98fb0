# Z8. A finished `ingest` and one dead node blinded an alarm until an operator acted

**Who found it.** A model that tested time and marks in 0.6.0, and one that reviewed its design.

**How it showed.** A file, or one row by hand, was sent through a node that died a few seconds later. Six minutes on, every window was still marked, and an alarm on low load held back.

**Cause.** Only a node's own report let a sender lapse, and a dead node makes none. No client said that it had finished.

**Options.** Every sender could lapse after 5 minutes. But a gateway that knows one node goes on trying it, and its backlog would then land unmarked. So the log has to tell the two apart. See [the design](../awaited-producers.md).

**Fix.** From level 10 each node logs an `Expectation` for a sender that has stopped, or has yet to show a pace, and the leader strikes it off a silent node when that lapses. `Sent-Through: end` strikes a producer off every node. Both client libraries send it as they close, unless their caller states progress.
It takes no number, so a later run under the same id has all of its own.

**Cost.** Closing a producer takes one more round trip, of at most a second.

**Tests.** `ExpectedSendersTest.aSenderThatHadStoppedLapsesThoughItsNodeIsDead` and the three after it, and `SentThroughTest.aProducerThatClosesSaysThatItHasFinishedUnderNoNumber`.
