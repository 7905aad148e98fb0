# A node behind full links asked for everything again

**The problem.** In `HeldUpReadersTest`, a flood over links of 1 MB/s stopped a query's results, and they had not returned 15 s after it. The links into one node had 20 to 26 s of frames queued.
Credit did not see that, since two holders of three are enough for it.

**The cause.** We counted the bytes by their sender. Two rules took silence for loss, and asked again for what was only queued.

| Rule | Bytes before | After | Fix | Longest queue after it |
|---|---|---|---|---|
| A feed that heard nothing for 200 ms asked again, and the replica sent all results since its position | 48 MB | 17 MB | The replica sends them again only if the feed has seen a gap. A heartbeat shows any gap, and repairs back off | 13 s |
| A replica whose request for reruns timed out insisted on them, at each holder in turn | 21 MB | 0.3 MB | A holder whose last answer was overdue is asked only how things stand | 4.8 s |

The first fix alone did not pass the test. The queue that remains is of first copies, partials and results, which nothing bounds for one slow node but the limit on its frames.
