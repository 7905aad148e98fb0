# The storm for 120 s

Each run is `bench storm --nodes 3 --cpus 0-7 --warmup 20 --seconds 120`, with a new seed, under `experiments/disk/probe.py`. The three nodes share the one disk of a 32-core AMD EPYC VM that ran nothing else.
No result was wrong or missing. [Why it fails](../lasting-storm.md) has its own file. Delays are p99s in ms.

## 20 million records a second

The releases took turns on one VM, twice each and not three times. The new build had the segments' upkeep off the writer, and also freed segments in steps, which was then taken out.

| Build | Worst 5 s | The calm's | A second's, at the median | Acks | Nodes' cores | Folding | Requests | Passed |
|---|---|---|---|---|---|---|---|---|
| 0.6.0, `c33afcb2` | 9,727 | 261 | 2,287 | 4,123 | 6.11 | 1.73 | 0.98 | No |
| New | 16,895 | 313 | 3,983 | 5,335 | 6.14 | 1.73 | 0.96 | No |
| 0.6.0 | 6,687 | 359 | 189 | 1,859 | 4.92 | 1.40 | 0.75 | No |
| New | 12,031 | 165 | 177 | 2,901 | 5.14 | 1.46 | 0.75 | No |

Requests cost the same, so this release's further clock reads and lookups do not show. All cores together were 0.5% and 4.5% more, while the same build differed by a fifth from run to run. Ticks took 0.53 and 0.45 cores, against 0.49 and 0.40.

These are the means of each 10 s of the last run.

| | | | | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| A second's p99 | 106 | 113 | 97 | 1,146 | 5,285 | 772 | 130 | 2,854 | 6,910 | 951 | 2,714 | 9,154 |
| The probe's slowest sync, ms | 5 | 6 | 7 | 34 | 92 | 4 | 10 | 68 | 65 | 5 | 60 | 69 |
| MB written | 437 | 436 | 449 | 374 | 507 | 450 | 434 | 386 | 536 | 444 | 384 | 391 |
| MB discarded | 25 | 86 | 246 | 377 | 457 | 445 | 327 | 391 | 566 | 412 | 321 | 463 |
| Idle cores, of 8 | 2.4 | 2.5 | 2.8 | 2.7 | 2.3 | 2.6 | 3.1 | 3.2 | 2.2 | 2.8 | 3.4 | 3.1 |

## Rates that last

These ran one after another on one VM, at d94c37d9, without the probe. The VM waited for its host for at most 3 s in a round. Rates between these and 20M/s were not searched, apart from one run at 12M/s on a badly robbed VM, whose worst 5 s had 4,031 ms.

| Time | Rate | Seed | Worst 5 s | The calm's | Acks | Nodes' cores | Passed |
|---|---|---|---|---|---|---|---|
| Arrival | 10M | 721668 | 115 | 139 | 34 | 4.10 | Yes |
| Arrival | 10M | 627219 | 115 | 141 | 39 | 4.30 | Yes |
| Arrival | 10M | 714730 | 100 | 165 | 37 | 4.25 | Yes |
| Measured | 4M | 241955 | 222 | 206 | 61 | 4.89 | Yes |
| Measured | 4M | 155073 | 293 | 263 | 69 | 5.04 | Yes |
| Arrival, for 20 s, on the first version, ef3217d | 2M | 924175 | 8,255 | | 2,997 | 6.40 | No |

[The runs of 20 s on measured time](../cost-of-measured-time.md#where-the-time-goes) are beside their causes.
