# D5: on full links, ticks wait behind partials and results

**How it showed.** A review found that the long flood in `HeldUpReadersTest` passed over every error. Once it accepted only a slow node's, one of its two runs failed with
"this node has had no tick for 2 s; resume on another node". The links carry 1 MB/s, and an alert passes on every row of a flood of 16 s.

**Cause.** The founding shards' partials and results share a connection with the ticks, so that they pass the copies. In that run they were 42 MB and 21 MB, and the ticks 0.3 MB.
It is no regression. Over eight starting points, a node's longest time without a tick was 0.9 to 2.8 s at c11ce926, and 0.7 to 2.0 s at 9297e25b.

**What a user sees.** A subscription ends with a retryable error, and resumes on another node. No result is wrong or lost.

**Still open.** No fix was tried. As bulk frames, results would wait behind the copies of a flood, which they are meant to pass. So it needs a third connection, or a limit on what is sent ahead of a tick.

**Test.** `HeldUpReadersTest.aLongFloodCutsNoNodeOffFromTheTicks`. The run that first showed it passed again after unrelated commits moved its timing. So this one floods links of 256 KB/s for up to 64 s.
`resultsKeepComingThroughALongFlood` can meet the bug again after such a change.
