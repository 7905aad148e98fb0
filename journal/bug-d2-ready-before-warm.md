# D2: a new cluster is ready before it holds 300 ms

**How it showed.** From the first list of known bugs: the benchmark's calm, which begins once the cluster is ready, often has 5 s with a p99 of over 300 ms. [Performance](../docs/performance.md) has the figures.

**Cause.** The engine's code for a new workload is still being compiled. [The warm-up](warm-up.md) says what was tried against that.

**Tried again: waiting longer for the compiler.** Three nodes and the driver shared four cores of a busy machine, with `bench storm --rate 100000 --queries 4000 --producers 100 --warmup 10 --seconds 3 --seed 5`.
The calm's worst 5 s had a p99 of 4.8 and 17.7 s with the warm-up's limit at 25 s, and 7.8 and 6.7 s with it at 70 s. So few cores can show no gain, and the limit stays. It should be run next with cores for each node.

**Still open.** `ColdStartTest` shows it.
