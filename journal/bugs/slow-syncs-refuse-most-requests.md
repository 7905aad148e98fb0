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

**On real nodes.** Ten producers each wait for a reply before they send again, so they can send about 45 requests in the 15 s. Each row is one run.

| 600 ms more for | Acknowledged | Refused, and safe to send again | Longest without an ack | Elections |
|---|---|---|---|---|
| Every sync of three nodes | 44 | None, and one outside those 15 s | 3.1 s | None |
| The follower's, with the third node dead | 42 | 8 | 3.7 s | None |
| The same, without the last fix | 7 | 62 | 6.4 s | The term rose by 9 |

In the second, the leader's own disk is quick, so its time-outs do not grow.

**Tests.** `SlowSyncsTest`.
