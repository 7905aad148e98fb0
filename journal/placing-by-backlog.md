# Where window state lives

## Is it limited to 24 nodes?

There are eight founding partitions of three replicas, and the controller splits off only folds that are large by themselves. We expected that a crowd of small queries would fill three nodes, and be stopped while others stood empty.
We wrote a rule that sent a full shard's largest folds to forks, and a test with 750 small queries in one shard on nine nodes.

The test passed with the rule switched off, and a founding shard's steps already have a limit on its whole state, past which it sheds its costliest folds. So state is bounded by the cluster's memory and the limit on forks.
We dropped the rule and kept the test, in `TightWindowsTest`.

What stays on 24 nodes is the *work* of closing small queries' windows, while no step passes its limits. That does not grow with the number of nodes or the rate, now that [reducers](reducers.md) do the merging.
More partitions would give every reducer more nodes to send to and every subscriber more shards to follow, so we left the number alone.

## Moving off a backlog

Placement counted replicas, and moved them only off a node whose loop or replicas were slow. A node whose records wait, for 4 s on end, 100 ms more than three times the median now counts as having two more replicas, for a minute.
Calling such a node slow would have been less code. But routing avoids slow nodes, so a hot key would have been driven from one home to the next. The rule has a unit test, and its gain has not been measured.
