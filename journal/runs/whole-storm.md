# The whole storm, against release 0.1.0

## The problem

Admission, routing, ticks, folding, shards and delivery were each replaced and measured alone. This compares the whole with 0.1.0:

    ./millrace bench storm --nodes 3 --cpus 0-7 --driver-cpus 8-15 --seed 5 --warmup 12 --seconds 15 --rate 2e6

Every figure is one short run on a 32-core VM whose speed drifted: registering the same queries took from 1.2 to 2.9 s. Only large differences mean
anything. The calm is too short for a cold start's backlog to clear before the storm, which counts against both builds.

## On a VM that ran nothing else

Two storms ran at a time, on separate cores. The new build is 7f05134d. Delays are p99s in ms.

| Rate | Build | `cold` | `ack` | `calm_worst_5s` | Nodes' cores |
|---|---|---|---|---|---|
| 2M/s | 0.1.0 | 306; 250 | 87; 78 | Not reported | 5.3; 5.1 |
| 2M/s | New | 373; 377 | 86; 147 | 5,119; 3,535 | 5.7; 5.9 |
| 2M/s | New, with the two flags below | 218 | 76 | 3,855 | 5.9 |
| 20M/s | 0.1.0; new | 12,191; 9,039 | 10,263; 5,371 | New: 8,511 | 7.0; 7.2 |
| 40M/s | 0.1.0; new | 15,031; 11,807 | 26,303; 14,055 | New: 8,575 | 5.6; 7.5 |

## Options, on a VM with a load average of 20 to 37

These had 10 s of calm and 10 s of storm. "Loose credit" is a least credit of 8 MiB, with no halving for late shards. "Flags" are
`-XX:CompilerThreadPriority=12 -XX:MaxTenuringThreshold=1`, here always with ticks at least 10 ms apart.

| Rate | Option | `cold` p99 | `alerts` p99 | Slowest ack | `calm` p99 | Cores |
|---|---|---|---|---|---|---|
| 2M/s | 0.1.0, in a slow spell | 433 | 282 | 242 | 4,227 | 6.5 |
| 2M/s | New, in the same spell | 2,703 | 1,024 | 785 | 4,199 | 7.1 |
| 2M/s | New, in a quick spell | 111 | 59 | 65 | 1,508 | 5.1 |
| 2M/s | Loose credit, under a profiler | 164 | 99 | 98 | 1,286 | 5.7 |
| 2M/s | Loose credit, flags | 117 | 66 | 68 | 1,096 | 4.9 |
| 20M/s | 0.1.0 | 3,209 | 379 | 212 | 6,383 | 6.6 |
| 20M/s | New | 3,041 | 2,301 | 2,997 | 3,265 | 7.4 |
| 20M/s | Flags | 2,191 | 1,547 | 2,053 | 3,465 | 7.3 |
| 20M/s | Loose credit, flags | 2,073 | 1,547 | 1,990 | 2,044 | 6.8 |
| 20M/s | Loose credit | 1,745 | 1,203 | 1,617 | 1,836 | 7.5 |
| 20M/s | Loose credit, `--router local` | 564 | 421 | 476 | 2,203 | 7.0 |
| 20M/s | Producers stay at any of a tag's first three homes | 2,283 | 1,834 | 3,609 | 2,817 | 7.2 |
| 20M/s | The same, with CPU waits explained once and not three times | 2,391 | 1,840 | 2,301 | 2,221 | 7.3 |
| 20M/s | `--router local` | 1,325 | 988 | 1,199 | 2,683 | 7.4 |

A queue allowance of 80 ms in place of 40 failed five cases of `CreditTest` and one of `OverloadTest`, and was not timed. Keeping producers at any of three homes failed four cases of `HomesTest`. **No option was kept.**

## What the runs show

- **Near capacity, a few requests wait for seconds.** At 20M/s results left the nodes within 300 ms of their windows' ends, yet credit refused
  7,000 to 14,000 requests a run, mostly during the cold start. A result's delay includes the longest wait of any request in
  its slide, so those few set the p99. 0.1.0 had no such tail in the storm. Our reading, not confirmed by a trace, is that a refused request loses its place, backs off, and
  then meets a patience of 15 ms, so it can be refused many times.
- **The compiler takes 3 to 5 of the 8 cores for the first 4 to 6 s**, in spite of the warm-up. It takes about 3 in 0.1.0.
- **At 2M/s most CPU is not spent on records.** Of 5.1 to 5.9 cores, HTTP took 1.2 to 1.5, the loops 1.3 to 1.5, disks 0.6 to 0.7, the compiler 0.6 to 0.8,
  and folding and windows 0.8 to 1.0. The largest single item was the system call that writes each ack, at 0.2 cores a node.
- **Windows of whole seconds set the p99**, since all end at once. On average their tick came after 2 ms, the fold 11, the close 30 and the write 40. The
  median that the driver measured was 73. So 50 ms is out of reach on these cores even with no tick at all.
- Reruns were about 0.2% of the rows at 20M/s, and the background threads were not among the busiest seven kinds in any run.

## Wrong guesses

We blamed the 5 ms ticks, but 10 ms saved no more than the noise. We then blamed producers crowding onto a tag's first home, but keeping them where they
were did not shorten the tail. Only loose credit and local routing together did, so each seems to add to it.
