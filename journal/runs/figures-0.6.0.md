# The runs behind release 0.6.0's figures

[Performance](../../docs/performance.md) has the method and the summary. This lists every run, the spoilt ones too. Delays are p99s in ms. No result was wrong or missing in any.

Each letter is one fresh 32-core VM. "Stolen" is the seconds for which its cores waited for the host during the run. A run has three nodes on cores 0-7 and `--warmup 20 --seconds 20`, unless it says otherwise.
A paired run shared the VM and its disk with another cluster, each with 16 cores for its nodes and its driver.

## The runs

| VM | Commit | Load | Seed | Worst 5 s | Calm | Acks | Cores | Stolen | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| A | 042224fe | 24 nodes, 10M, shuffled | 681946 | 337 | 431 | 89 | 18.3 | 151 | Failed |
| A | 042224fe | `varied`, 0.4M | 716006 | 6,911 | 7,135 | 144 | 6.7 | 25 | Failed, marked |
| A | 042224fe | `varied`, 0.2M | 929939 | 327 | 1,543 | 109 | 6.1 | 1 | Failed, marked |
| A | 042224fe | 25M | 156270 | 3,759 | 120 | 692 | 5.4 | 0 | Failed, marked. It held 127 for 14 s |
| A | 042224fe | 30M | 174317 | 18,815 | 1,407 | 22,063 | 5.6 | 487 | Failed, marked |
| A | 042224fe | 2M | 76127 | 161 | 345 | 60 | 4.1 | 181 | Failed |
| B | ee41996c | 24 nodes, 10M, shuffled, with a log of compilations | 590386 | 1,783 | 983 | | | 6 | Spoilt by the log |
| B | ee41996c | 30M, 15 s and 25 s | | 9,535 | | 6,903 | | 1 | Failed |
| C | a14b620a | 24 nodes, 9 s and 2 s, with that log and a trial switch | 854785 | 509 | 675 | | | 3 | Spoilt by the log |
| C | a14b620a | The same, with no traps in compiled code | 332563 | 671 | 1,255 | | | 0 | Spoilt by the log |
| C | a14b620a | 30M, `--dir /dev/shm` | 229510 | 224 | 116 | 51 | 6.1 | 0 | Passed |
| C | a14b620a | `varied`, 0.1M, paired | 863602 | 198 | 971 | 60 | 4.6 | 1 | Failed |
| C | a14b620a | `utility`, 0.3M, paired | 605230 | 1,775 | 2,063 | 68 | 5.4 | 1 | Failed, marked |
| C | a14b620a | `ticks`, 3M, paired | 46224 | 155 | 161 | 50 | 5.1 | 1 | Passed |
| C | a14b620a | `fleet`, 3M, paired | 626942 | 88 | 475 | 35 | 4.5 | 1 | Failed |
| C | a14b620a | `topics`, 3M, paired | 371399 | 16,895 | 1,423 | 16,895 | 5.5 | 11 | Failed, marked |
| C | a14b620a | `web`, 3M, paired | 125769 | 12,415 | 2,175 | 17,599 | 4.7 | 11 | Failed, marked |
| C | a14b620a | `latency`, 3M, paired | 411396 | 111 | 231 | 39 | 3.8 | 1 | Passed |
| C | a14b620a | `process`, 3M, paired | 267552 | 587 | 277 | 104 | 5.8 | 0 | Failed |
| D | 06d058f1 | 24 nodes, 10M, shuffled, 9 s and 2 s | 509735 | 259 | 439 | | | 40 | Failed |
| D | 06d058f1 | The same, with a trial switch | 743804 | 239 | 555 | | | 48 | Failed |
| D | 06d058f1 | 30M on 6 cores, in memory, 15 s and 15 s | 643881 | 9,535 | 1,255 | 6,511 | 5.9 | 2 | Failed, marked |
| D | A trial of credit | The same | 366827 | 13,567 | 3,439 | 12,079 | 5.9 | 4 | Failed, marked |
| D | 06d058f1 | `varied`, 10,000 queries, 1M | 505994 | 140 | 255 | 45 | 5.1 | 9 | Passed |
| D | 06d058f1 | 2M | 591137 | 75 | 148 | 28 | 3.2 | 3 | Passed. Alerts had 40 |
| D | 06d058f1 | CSV, 4M, paired | 265425 | 523 | 365 | 226 | 5.2 | 69 | Failed |
| D | 06d058f1 | NDJSON, 4M, paired | 353149 | 383 | 285 | 133 | 5.5 | 69 | Failed |
| D | 06d058f1 | `usage`, 3M, paired | 795466 | 663 | 519 | 237 | 5.9 | 156 | Failed |
| D | 06d058f1 | `payments`, 1M, paired | 370981 | 339 | 675 | 114 | 5.1 | 156 | Failed |
| E | d847bb18 | `stolen-time`, 24 nodes, 5M | 776343 | 361 | 297 | 76 | 14.7 | 13 | Failed |
| E | d847bb18 | `slow-nodes`, 24 nodes, 5M | 314621 | 465 | 567 | 81 | 16.4 | 10 | Failed, marked |
| E | d847bb18 | `pausing-nodes`, 24 nodes, 5M | 333005 | 393 | 281 | 105 | 15.9 | 8 | Failed |
| E | d847bb18 | `new-shape`, 5M, paired | 533821 | 339 | 183 | 133 | 4.7 | 1 | Failed. It added 149 |
| E | d847bb18 | `query-burst`, 5M, paired | 664309 | 465 | 277 | 198 | 4.5 | 1 | Failed |
| E | d847bb18 | CSV, 4M, paired | 358488 | 185 | 154 | 50 | 5.1 | 1 | Passed |
| E | d847bb18 | NDJSON, `--secure`, 4M, paired | 395605 | 491 | 329 | 164 | 6.2 | 1 | Failed |
| E | d847bb18 | `assets`, 1M, paired | 271174 | 112 | 208 | 52 | 5.3 | 6 | Passed |
| E | d847bb18 | `drawn`, 1M, paired | 268030 | 134 | 431 | 53 | 5.0 | 6 | Failed |
| F | 362e340d | 20M | 665118 | 180 | 261 | 67 | 6.0 | 28 | Passed |
| F | 362e340d | `varied`, 10,000 queries, 1M | 251996 | 99 | 269 | 33 | 4.8 | 3 | Passed |
| F | 362e340d | 24 nodes, 10M, shuffled | 334515 | 1,175 | 5,407 | 362 | 19.2 | 169 | Failed, marked |
| F | 47e557ec | 20M | 230544 | 192 | 267 | 97 | 5.2 | 1 | Passed |
| F | 47e557ec | `varied`, 10,000 queries, 1M | 880393 | 99 | 455 | 38 | 4.6 | 2 | Failed |
| F | 47e557ec | 24 nodes, 10M, shuffled | 748666 | 173 | 315 | 67 | 14.6 | 23 | Failed |
| F | 362e340d | 20M | 605379 | 323 | 225 | 129 | 6.0 | 0 | Failed |
| F | 362e340d | 24 nodes, 10M, shuffled | 910538 | 667 | 3,119 | 79 | 14.3 | 2 | Failed, marked |
| F | 47e557ec | 20M | 277933 | 117 | 248 | 44 | 5.3 | 0 | Passed |
| F | 47e557ec | `varied`, 10,000 queries, 1M | 383113 | 130 | 269 | 50 | 5.2 | 0 | Passed |
| F | 47e557ec | 24 nodes, 10M, shuffled | 984536 | 169 | 197 | 66 | 14.6 | 3 | Passed |
| F | 362e340d | 20M | 721800 | 250 | 205 | 80 | 6.7 | 1 | Passed |
| F | 362e340d | 24 nodes, 10M, shuffled | 206813 | 571 | 2,991 | 165 | 13.8 | 2 | Failed, marked |
| F | 47e557ec | 20M | 992331 | 135 | 151 | 41 | 5.0 | 0 | Passed |
| F | 47e557ec | `varied`, 10,000 queries, 1M | 465639 | 118 | 343 | 44 | 4.7 | 0 | Failed |
| F | 47e557ec | 24 nodes, 10M, shuffled | 232796 | 191 | 413 | 66 | 14.8 | 8 | Failed |

On F, 362e340d is 0.5.0. Commits after 47e557ec changed when a window that holds a stall is marked, and the heap's first touching, and were not timed.

The storm at 30M passed with its folders in memory and failed on disk, which points at the disk. But on D three plain synced writers kept up that storm's 610 MB/s for 30 s, so bandwidth alone is not shown to be the limit.

## Faults

The figures are the worst second's, for results.

| VM | Commit | Load and fault | Seed | Away | On its return | Cores | Late records |
|---|---|---|---|---|---|---|---|
| B | ee41996c | Measured time, 5 nodes on 16 cores, 10M. The leader is killed | 677725 | 1,247 | 21,247 | 14.1 | 0 |
| C | a14b620a | Measured time, 5 nodes on 10 cores, 2M, paired. The leader is killed | Not kept | 52,991 | 52,479 | 9.8 | 22.3M |
| C | a14b620a | The same. The busiest entry is paused, three times | 411848 | 1,215, at first | 30,847 | 9.5 | 6.3M |
| D | 06d058f1 | Measured time, 2M, a storm of 40 s. The leader is killed | 579488 | 575 | 37,375 | 6.8 | 10.7M |
| E | d847bb18 | Arrival time, 5 nodes on 16 cores, 10M, a storm of 30 s. The leader is killed | 445638 | 335 | 150 | 8.3 | 0 |
| E | d847bb18 | The same. The busiest entry is paused, three times | 569322 | 153; 226; 134 | 95; 120; 151 | 6.2 | 0 |

The two runs on E passed, and the others failed. The storm's producers use every node, so it cannot time the loss of an unused one.
Both runs on C were overloaded before their faults. On B the load ended 6 s after the restart, and the hold probably awaited producers that had stopped.

## The first version and Flink

Flink 2.3 ran the storm's queries as data, in one job on cores 24-31, with records made in memory and no ingest, copies or subscribers. The first version, ef3217d, ran beside it on cores 0-7.

| VM | System | Rate | Result |
|---|---|---|---|
| B | The first version | 0.5M | The worst 5 s had 367, on 4.4 cores (seed 286624) |
| B | The first version | 2M; 4M | 16,767; 12,095, on 7.3 and 7.7 cores (seeds 161680, 789133) |
| B | Flink | 2M | A p99 of 3,918, on 7.8 cores |
| B | Flink | 3M; 4M | It fell behind, and took 1.3M; 2.2M |
| E | The first version | 0.15M; 0.3M | 335; 1,935, on 3.8 and 4.4 cores (seeds 412458, 563602) |
| E | Flink | 1M | A p99 of 38, on 4.3 cores |
| E | Flink | 2M | It fell behind, and took 1.2M |

So the first version passed at no rate on these VMs. In earlier single runs, the same Flink job held 3M on one Xeon machine and 1M on another.

## Earlier builds

The manual gave these until this release's last runs. A figure that names no release is of 0.2.0.

### Beside 0.5.0

The releases ran alternately, three times each, on a 32-core VM that ran nothing else. No result was wrong or missing.

```
./millrace bench storm --nodes 3 --cpus 0-7 --rate 2e7 --warmup 20 --seconds 20
./millrace bench storm --nodes 24 --core-each --cpus 0-23 --rate 1e7 --shuffle --warmup 20 --seconds 20
```

| Load | Release | The storm's worst 5 s | Acks | The calm's worst 5 s | Nodes' cores | Marked runs | Passed |
|---|---|---|---|---|---|---|---|
| 3 nodes on 8 cores, 20 million records a second | 0.5.0 | 319; 275; 611 | 117; 86; 304 | 265; 405; 255 | 6.1; 7.0; 6.1 | 0 | 0 |
| | **0.6.0** | **206; 156; 164** | 91; 51; 55 | 138; 271; 176 | 5.3; 5.8; 5.7 | 0 | 3 |
| 24 nodes with a core each, 10 million shuffled | 0.5.0 | 815; 807; 947 | 224; 162; 179 | 4,511; 3,135; 4,479 | 14.9; 15.2; 13.8 | 3 | 0 |
| | **0.6.0** | **297; 229; 245** | 71; 68; 76 | 387; 393; 373 | 15.1; 14.5; 14.3 | 0 | 0 |

Three nodes do not pass at 30 million. Neither release slows down gently when its host takes its cores for long: at 10 million, results were then 13 to 19 s late.

The 24 nodes need a quiet host. Where the VM's cores waited for 108 to 276 s, a later build had 297, 377 and 4,831 in the storm, and the last two runs had marks. Beside it 0.5.0 had 987 and 3,311, and one run that ended early.
Even on a quiet one they miss the verdict in their first four seconds of load. They take about 40 s longer to be ready than those of 0.5.0 did.

### Other rates and formats

These are on three nodes and 8 cores.

| Load | Release | Result |
|---|---|---|
| 2 million records a second | A build of 0.6.0 | The worst 5 s had 80 to 108, and alerts 43 to 55, on 2.8 to 3.2 cores besides the compilers. Three runs of three passed |
| 4 million, as CSV; as NDJSON | 0.4.0 | 140; 197, in one passing run each |
| From a record's due time to its first result, with a 200 ms slide, at 2 million | 0.4.0 | 233 to 235 |

### Other workloads

Three new nodes share an 8-core Zen 5 VM, and the driver has another. Their traffic passes through tunnels on the same cores.
Each cell is one run, and gives the worst bounded class in the storm.

```
./millrace bench storm --urls $URLS --warmup 40 --seconds 20 --rate RATE [--mix NAME] [--format F]
```

| Workload | Held 300 ms at | Missed at |
|---|---|---|
| The storm, on six pairs of VMs | 2M/s: 197, 200, 203, 241, 275 | 2M/s: 383 |
| As CSV | 1M/s: 253 | 2M/s: 1,479 |
| As NDJSON | 500k/s: 252 | 1M/s: 383 |
| `ticks` | 1M/s: 215 | 2M/s: 3,263 |
| `fleet` | 500k/s: 242 | Not tried higher |
| `fleet --near-misses 159000` | Not tried lower | 250k/s: 5,311, against 219 without them |
| `latency` | 500k/s: 267 | 1M/s: 475 |
| `assets` † | 250k/s: 279 | 500k/s: 375 |
| `payments` † | 125k/s: 236 | 250k/s: 319 |
| `process` | 125k/s: 131 | 250k/s: 307 |
| `topics` | 125k/s: 263, 267 | 250k/s: 319 |
| `web` | 125k/s: 238 | 250k/s: 383 |
| `drawn`, four seeds | 125k/s: 232 | 500k/s: 3,487, 4,703 †, 22,319 |
| `usage` | 62.5k/s: 297 | 125k/s: 305 |

† On nodes that had already served a run. Shortly before the release, a new cluster's stall made records on measured time late, which
[aborted runs](figures-0.2.0.md#aborted-runs) of `assets` and `drawn`. `assets` has not been run on a new cluster since.

On 0.4.0 at 5M/s, the 10,000 queries of `--scenario new-shape` added 48 and 108 ms to the others' p99 in two runs, where 50 is allowed. `--scenario query-burst` failed with 1,479 ms in one run:
the first queries of a [long request](../../docs/limits.md#long-requests) give results for seconds before its reply lets anyone subscribe.

### 24 machines

One cluster of four-core VMs in 8 racks, with [three drivers](../../docs/benchmark.md#several-drivers) and `--rate 1e7 --warmup 40 --seconds 20`. A node used 0.6 to 0.7 of a core.

| Input | The storm's worst 5 s | Acks | Median result |
|---|---|---|---|
| Plain | 194, 891 | 36, 473 | 100, 99 |
| `--shuffle` | 1,583, 907 | 828, 587 | 162, 115 |

The three slow runs each stalled about 8 s into the storm, for a reason that is not known.

### One node of five

The nodes share 16 cores of a 32-core EPYC VM, and each fault lasts 4 s. A healthy second takes 70 to 110 ms.

```sh
./millrace bench storm --nodes 5 --cpus 0-15 --rate 1e7 --warmup 35 --seconds 24 --fault kill --fault-role leader
./millrace bench storm --nodes 5 --cpus 0-15 --rate 1e7 --warmup 35 --seconds 40 --fault pause --fault-every 8
```

| Fault | While the node is away | On its return |
|---|---|---|
| The leader is killed, in three runs | 236, 202, 167 | 169, 133, 203 |
| The leader is paused, once | 253 | 107 |
| Another node is paused, nine times in two runs | 121 to 218, and once 377 | 88 to 138, and that once 353 |
| Five pauses in a third run, while the host took much of the VM's time | 167 to 839 | 204 to 447 |

The kills were measured on 0.5.0, and the other faults here on 0.4.0. Windows [wait for a silent node that producers use](../../docs/holds.md#what-begins-a-hold) for up to 0.35 s, which the figures for pauses do not include.

Faults cost most just before a whole second, and where the other nodes have no cores to spare.

Windows on `accepted_at` are [marked](../../docs/time.md#gaps) while the node is away, and for about as long again. With these 40,000 queries that is about 180,000 windows for each pause, and 550,000 for a kill and restart.

### One site of three

The sites are 5 ms apart, as a round trip, and each has one node. The three share 8 cores, and the storm has 2 million records a second. This is one run.

```sh
sudo experiments/three_sites.py --cpus 0-7 --driver-cpus 8-10 --link-cpu 11 --lose leader --rate 2e6 --warmup 20 --seconds 20
```

| When | Results | Acks |
|---|---|---|
| All three sites are up | 120 to 157 | 57 to 75 |
| The three seconds after the leader's site is cut off | 509, 483, 433 | 179, 313, 96 |
| Afterwards, on two sites | 146 to 229 | 67 to 104 |
