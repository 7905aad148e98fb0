# D2: a new cluster is ready before it holds 300 ms

**How it showed.** From the first list of known bugs: the benchmark's calm, which begins once the cluster is ready, often has 5 s with a p99 of over 300 ms. [Performance](../../docs/performance.md) has the figures.

**Cause.** The engine's code for a new workload is still being compiled. [The warm-up](../warm-up.md) says what was tried against that.

**Tried again: waiting longer for the compiler.** Three nodes and the driver shared four cores of a busy machine, with `bench storm --rate 100000 --queries 4000 --producers 100 --warmup 10 --seconds 3 --seed 5`.
The calm's worst 5 s had a p99 of 4.8 and 17.7 s with the warm-up's limit at 25 s, and 7.8 and 6.7 s with it at 70 s. So few cores can show no gain, and the limit stays.

**And with cores to spare.** Three nodes had 8 cores of a quiet VM and the driver 8 others, with `bench storm --warmup 12 --seconds 3 --rate 2000000`, in alternating runs.
The calm's worst 5 s had a p99 of 228, 252 and 353 ms with the limit at 25 s (ff47c21c), and 297, 252 and 283 ms with it at 60 s (f50e04f3). A run took only 3 s longer, so the compiler is idle by then anyway.
What is left is code that only the real queries reach, and no wait for the made-up ones compiles that.

**Since then.** On one or two cores the warm-up had [hardly worked at all](../warm-up-of-small-nodes.md), which is mended.

**Still open.** `ColdStartTest` shows it.
