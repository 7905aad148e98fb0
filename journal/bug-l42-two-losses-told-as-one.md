# L42: two lost ends could be told as one, on some replicas

**Found by** the simulator, once it checked `lost` lines exactly, and with every election made to doubt: 5 of 45 seeds. An alert or an alarm on records gave one line over two lost ends and the healthy time
between them. A subscriber's `progress` could skip the first line.

**Cause.** A notice that is still waiting is joined to the next. A shard of alerts that is behind takes no step between two epochs with work, so the first notice was still waiting there, and not on a replica that kept up.

**Fix,** from the sixth edition. A shard closes everything before the loss's epoch first, as it does before it merges records.

**Test.** `GapCheckpointTest.twoLostEndsAreToldApart...`.

**Cost.** None.
