# D3: some loads miss 300 ms and are not refused

**How it showed.** From the first list of known bugs, for [other workloads](../../docs/performance.md#figures) and [large fleets](../../docs/scaling.md). The promise check adds [the soak's bystanders](soak-bystanders-are-late.md),
and an independent tester [deep layers](l3-stop-takes-back-windows.md), which each wait for the log.

**Still open.** `DeepLayersTest` shows the last, and `CrowdTest` the bystanders. `OverloadDelayTest` shows that what full links let in is late, with a p99 of 0.7 s. Only the benchmark shows the others, since they need real time.

Seeds 63 and 40010 of the simulator once failed `Prompt`, with 301 and 435 ms, and now take other courses. `SimulatedStormTest` has a scene in their place: on cores that are 30 times slower, results take 1.4 s and nothing is refused.
Acknowledgments then take a second, which is a true stall, so that healthy run has marks too. The marks on large fleets that were traced also came from true stalls, which were the collector's pauses.

## Tried for deep layers, and left out

A layer takes two ticks: one for its rows, and one for its results' reach. The test's nodes have one core, so they tick every 25 ms, and 16 layers take 775 ms. One tick a layer would miss 300 ms there too.

**A tick halfway to the next,** whenever a reach waits, layers are 8 deep and the period is 10 ms. On simulated nodes of up to 8 cores, 16 layers fell from 312 to 166 ms. But on three real nodes that shared four cores of
a busy machine, the medians of two runs were 372 and 273 ms with it, and 362 and 324 without. That shows no sure gain, and it can double the ticks, which [cost CPU](../one-pace.md#why-5-ms-went).

**Not built.** The writer of a derived stream could read results before the log has their reach, if the tick that takes its piece raised the reach, or refused the piece after a stop. That would be as safe, and take one tick.
It needs a second feed of results, ahead of the stored ones.
