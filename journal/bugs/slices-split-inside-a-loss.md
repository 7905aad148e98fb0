# Two replicas of a slice told one loss from different starts

Seed 18 of the simulator failed `SameOnReplicas`, once new lanes had changed its course. A stretch of log from 29.2 to 31.9 s was lost, and a query with tumbling seconds was then cut into slices as of 30 s.
One replica of a slice told of a loss from 29 s, and another from 30 s. Neither left anything untold.

The empty windows of such a stretch are told as one, from the last window that had rows. The parent had rows in the window that ended at 30 s, and the slice had none among its keys.
One replica started from the parent's checkpoint at the edge, and so knew of those rows. The other started from an earlier checkpoint, and worked that second again with only its own keys.

A split is dated at a checkpoint of its parent. So a shard now saves none inside a stretch of missing log, and no edge falls there.
The other cure was to keep each notice's first start in the checkpoint. A slice would then tell of windows that its parent had given.
