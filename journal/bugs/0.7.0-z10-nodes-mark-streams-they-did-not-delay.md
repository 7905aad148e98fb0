# Z10. Streams were marked by nodes that did not delay them

**Who found it.** A model that checked a record of clients under faults.

**How it showed.** A restarting node marked three or four windows of a stream that had never used it. A waking node did so for a stream whose producer had long left. A producer that moved to a node with over 1,024 others was never seen to move.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A node with no view reported only that some rows were waiting | It reports the hashes of their streams' names, in a field that a leader of 0.6.0 ignores. It submits its signs once it is admitted, and can name the streams |
| A report from a node that got no ticks listed all its senders again, and so did each stale copy that it read | The node dates a request by when it was sent. One that lay unread lists its producer only if it turns out to be no copy. One that was in hand through the stall is left to the voters too |
| Only a report could show that a producer was heard elsewhere | The log shows it too, by a request that was accepted over 4 s after the node's last |

**The last of these brought a bug,** which the model that wrote the judge of promise 9 found. A starting node dated a request by a view that was still replaying old ticks. The request then seemed to have been accepted long after, so its producer was struck off, and a later row was late with no mark.
A node now dates its requests by its steady clock when it reports, and again when a slow one is acknowledged (`aRequestThatAStartingNodeTookDoesNotSeemToHaveGoneElsewhere`).

A node that could not check a token held every stream in the same way. It now keeps the stream of each such request (`AccessTest`). Only line protocol, which names its streams in the body, still holds them all.

**Tests.** `DelaysToldTest.aStartingNodeMarksOnlyTheStreamsWhoseRowsItRefuses`, and `ExpectedSendersTest.aNodeThatWakesMarksNothingForAProducerThatLeftIt` and `aProducerThatMovesToACrowdedNodeIsSeenToMove`.
