# `lost` lines long after a hold, in a test of partitions

The [promise check](runs/promise-check-0.3.0-format-5.md) complained of `lost` lines more than 20 s after a hold that had run to its bound. That limit is the check's own: the manual marks until the signs stop.

The same faults were run again on three and five nodes, and on three nodes that shared one busy core. The sequencer printed each sign, and each order to tell of a loss.

| Question | Finding |
|---|---|
| What ordered the lines? | Always a sign, in `HoldRule.cover`, in a spell that had lasted 20 s. None came from a silent node or from the clocks |
| Did they outlast the signs? | No. An order reaches at most 3.5 s past its sign, or 8.5 s if a refusal asked for a wait |
| Why so long? | A node that is cut off or catching up gives a sign with almost every tick, and the check begins the next fault as soon as the cluster is ready. Under 3 s of quiet does not end a spell |
| Why, if the producers did not wait? | A sign need not come from a request. For 11 s after one node was emptied there were only the voters' own |

The complaint itself did not recur, so its cause is inferred: the lines that it showed lie in a fault or its recovery, by the check's own log. Nothing was changed.
