# D3: some loads miss 300 ms and are not refused

**How it showed.** From the first list of known bugs, for [other workloads](../docs/performance.md#other-workloads) and [large fleets](../docs/scaling.md). The promise check adds [the soak's bystanders](bug-soak-bystanders-are-late.md),
and an independent tester [deep layers](bug-l3-stop-takes-back-windows.md), which each wait for the log.

**Still open.** `DeepLayersTest` shows the last. Only the benchmark and the soak show the others, since they need real time.
