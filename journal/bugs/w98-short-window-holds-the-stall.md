# W98: a window that holds a stall, but not its backlog, had no mark

**How it showed.** In an independent test by a model, a numbered gateway made two rows a second and could send 1.1 times that. Its node was frozen for 5 s. Windows of 30 s that held the stall counted 53, 54, 55 and 57 rows for 60, with no mark.
The `delayed` notice did overlap them. Before [landings were logged](../sick-machines.md#marking-only-what-may-differ), every window that overlapped a stall was marked.

**Cause.** A delay was said to have landed once each awaited producer had got through with no hole in its numbers. That shows that no request is missing. It does not show that the producer has caught up, since its backlog has no numbers yet.
A producer that takes its next reading only after a reply looks the same, and its readings never come. Where stamps or a `Request-Age` show the backlog, they lengthen the delay itself, and the mark stays.

| Option | Verdict |
|---|---|
| Log a landing only if each awaited producer's stamps are fresh again | Chosen. Streams with no watermark have all their long windows marked again, as in 0.5.0 |
| Also if the producer is known to send its age | It would spare the Java client's windows with no watermark too. Nothing tells the voters so yet |
| Compare the delay's rows with the stream's pace before it | A guess, and the voters keep no pace |

**Test.** `BacklogsTest.aWindowThatHoldsAStallButNotItsSlowBacklogIsMarked`. It failed with no watermark, and with a delay of a minute.
