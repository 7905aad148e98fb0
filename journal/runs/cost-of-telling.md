# What the fixes of 0.4.0 cost

Three nodes on 8 cores of a quiet 32-core VM, with `bench storm --nodes 3 --cpus 0-7 --warmup 20 --seconds 20` and new seeds. 29dc2e93 and 7ee865ca ran
alternately, three times each. The storm at 2 million records a second had worst 5 s of 156, 121 and 133 ms before, and 209, 133 and 122 after. It did not change beyond the noise.

## The mix `assets`, at 1 million a second

It has windows on measured time, so it has twins. Their cost was to stay under 5% of its CPU.

| | Cores | The storm's worst 5 s, ms | The calm's, ms | Windows that failed the check |
|---|---|---|---|---|
| 29dc2e93 | 5.50, 5.60, 5.63 | 198, 230, 251 | 1,111, 1,535, 899 | 0, 1,152, 0 |
| 7ee865ca, with one request in flight | 5.48, 5.10, 5.60 | 8,383, 7,135, 5,599 | 3,951, 4,031, 3,023 | 355,027, 140,376, 250,456 |
| 02e084ed, with [ordered pipelining](../ordered-pipelining.md), on a machine that ran other work | 5.93, 5.21 | 23,423, 248 | 2,543, 4,895 | 0, 0 |

One request in flight could not keep up with producers that send every 20 ms. The failed windows were not examined. Our guess is that their rows queued in the client until
they were late, which the check counts as a missing mark. The 1,152 on 29dc2e93 were not examined either.

The 5% bound is not shown. The second row has no more CPU than the first, but it fell behind, so it did other work. The third is not from the same machine.

## Open

Ordered producers make a stall worse. In both runs of the third row the cold start was seconds late and marked, and the driver itself lagged by up to 0.4 and 1.4 s. In one, the storm then
collapsed as it moved, and a hold ran for its 20 s. The likely cause is that a refused request holds up those behind it, which are then sent again together. That was not traced.
