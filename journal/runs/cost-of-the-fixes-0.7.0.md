# The storm with and without the first fixes of 0.7.0

Three nodes shared 8 cores of a VM that ran nothing else. The storm was 2 million records a second on measured time, with `--warmup 20 --seconds 20`. The two builds took turns, three times each.

| Build | The nodes' cores in the storm | p99 of the storm's worst 5 s, ms | The same in the calm, ms |
|---|---|---|---|
| 0.6.0, c33afcb2 | 6.42, 6.73, 6.76 | 453, 347, 413 | 367, under 300, 327 |
| 19a44665 | 6.40, 6.24, 6.42 | Under 300, under 300, 309 | 305, 319, 331 |

All six runs failed the benchmark's verdict. The runs whose counts were read had no wrong or missing result. So these fixes cost nothing that this load shows.
The build has the divisible step and the proofs of progress, but not the later notices to alerts and joins.
