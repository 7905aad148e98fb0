# D2: a new cluster is ready before it holds 300 ms

**How it showed.** From the first list of known bugs: the benchmark's calm, which begins once the cluster is ready, often has 5 s with a p99 of over 300 ms. [Performance](../docs/performance.md) has the figures.

**Cause.** The engine's code for a new workload is still being compiled. [The warm-up](warm-up.md) says what was tried against that.

**Still open.** `ColdStartTest` shows it.
