# With every sync 600 ms slower, most requests are refused

**Found by** a model that slowed the syncs of three real nodes on 0.5.0. They acknowledged 18% of requests, and none for 6.9 s.

**Causes.** There were four.

| Cause | Fix |
|---|---|
| A copy had 4 s, a receipt 4 s, a forwarded request 1.5 s, and a node with no tick for 2 s counted as cut off | Each adds four times the excess of the node's slowest recent sync over 150 ms, for each round trip (`SlowSyncs`) |
| The leader allowed for its last sync, so it resigned during the first slow one | It counts the sync under way too |
| The Raft log and the batches shared the disk threads with checkpoints and results, and waited 3 s for one | They have two threads of their own |
| A leader whose own disk was quick resigned when the only follower that it had was slow | It waits 4 s for a follower that it still hears from, if that one's last reply counted |

**Wrong guesses.** The report blamed the time-outs of elections. But a leader's beats need no sync, and the one election that I traced began with the leader's resignation. When Raft's syncs began seconds late, I blamed the scrubber, which shares their queue but writes only once a minute.

**What it costs.** A node with a slow disk that is also cut off says so later, after up to 9 s. Acknowledgments take 2 to 4 s at such syncs.

**Tests.** `SlowSyncsTest`.
