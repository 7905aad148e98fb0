# G63: `kafka in` never caught up with a backlog beside live traffic

**Found by** a model that read the fix of G57 and suspected it. A model of the topic then showed it in two ways.

**How it showed.** The connector could read ten times what was written, and yet fell ever further behind.

- The backlog's keys did not fit the heap, and more was written during one look through it than a part held.
- All keys fitted, but their producer spread them over the partitions. Hardly a row was written.

**Cause.** Each look went to the topic's present ends, and each new fetch needed one. So the looks grew longer with the backlog. A look also took in whatever a read brought beyond its ends.
If a key had come back to a partition there, the look began again from that key's first message, and by its end another had.

**Fix.** A look takes in nothing beyond its ends, and is made only when the message whose turn it is needs one. `PastEnds` notes the ends every 2 s.
What was written before a message lies within the ends that were noted after those that hold it, so the look stops there. Nothing passes during a look, when a key's detail may be missing.

**Rejected.** To go back for detail only when a message's own key lacks it. Looks that follow the live end keep finding such keys, so each would still let only a few rows pass.

**Cost.** One more question to Kafka every 2 s while rows wait. The backlog at the start is still looked through once for each part. A partition whose new messages have earlier times than the others' backlog still needs looks to the present ends.

**Tests.** `MovedKeysTest.aBacklogIsCaughtUpWithBesideLiveTraffic`, and `orIfMoreAreWrittenWhileItIsRead` with 2,000 seeds.
