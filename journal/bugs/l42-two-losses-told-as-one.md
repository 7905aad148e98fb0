# L42: two lost ends could be told as one, on some replicas

**Found by** the simulator, once it checked `lost` lines exactly, and with every election made to doubt: 5 of 45 seeds. An alert or an alarm on records gave one line over two lost ends and the healthy time
between them. A subscriber's `progress` could skip the first line.

**Cause.** A notice that is still waiting is joined to the next. A shard of alerts that is behind takes no step between two epochs with work, so the first notice was still waiting there, and not on a replica that kept up.

**Fix,** from the sixth edition. A shard closes everything before the loss's epoch first, as it does before it merges records.

**Test.** `GapCheckpointTest.twoLostEndsAreToldApart...`.

**Cost.** None.

## Two more from the same runs

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An alarm on windows gave no line for a marked window just after a loss, if one step closed both | It left the window to the loss's notice, which had ended before it and was only waiting for the step's end | Such a notice is told first | `GapCheckpointTest.anAlarmTellsOf...` |
| A query whose replacement took over inside a lost end told nothing of the time before the handover | Its joined line ended after the handover, so all of it was left to the heir | From the sixth edition it keeps the first part, and the heir's line begins at the heir's first window | `LostEndTest.aReplacementThatTakesOver...` |
