# Spare replicas still compute every window

## The problem

[Three replicas](active-replicas.md) merge and close every window. In the storm that took 0.5 to 0.8 of a core, and the whole second was the busiest moment. The floor is a third of that.

We thought that all three did it at the same instant. For whole seconds they did not: the second and third already took their turns 80 and 160 ms late.

## Lazy spares

The spares' turns come at 240 and 480 ms, or at once if the primary has been silent for 80 ms.

The machine was too noisy to compare runs. So four changes were switched on and off from second to second inside one run, in all 16 combinations, with three nodes on 8 cores. Each cell is the median time of a second's last write, off and on, in ms.

| Change | 8M records a second, 125 s | 20M, 95 s |
|---|---|---|
| Spares' turns three times later | 68, 72 | 116, 109 |
| Turns in the 200 ms lane too | 70, 69 | 106, 117 |
| A second's checkpoint made 300 ms later | 69, 72 | 110, 109 |
| [One write a subscriber](delivering-a-second.md) | 73, 68 | 116, 109 |

Only the last helped at both rates. Differences of 5 ms are near the noise.

## Standbys

A standby keeps its covered partials, and every 10 s copies the primary's checkpoint and results. When the primary has been silent for 80 ms, it works through what it has kept.

These are one run each, on a quiet machine, with 12 s of calm and 20 s of storm. Cores are of the calm. The node that was killed was also the leader, and every answer was right.

| | Windows, cores | Delivery | Longest stall of a result, ms | Of an ack |
|---|---|---|---|---|
| The storm at 2M/s, lazy spares | 0.34 | 0.28 | 821 | 519 |
| The same, standbys | 0.24 | 0.30 | 2,013 | 1,484 |
| `usage` at 1M/s, lazy spares | 0.55 | 0.27 | 1,382 | 410 |
| The same, standbys | 0.28 | 0.32 | 1,766 | 1,216 |

The product's own turns gave 0.38 and 0.62 cores, and stalls of 1,317 and 2,475 ms. But the host was short of cores during that run, so its stalls do not compare. On a shared machine and an earlier commit, killing a node that did not lead
stalled the storm for 349 ms, and `usage` at 500,000 a second for 194. So no design has been shown to keep a death under 300 ms at the peak.

## The choice

The turns stay as they were. Lazy spares gained nothing that we could show, and lose 160 ms when a primary is slow but not silent. Standbys save 0.1 to 0.25 of a core out of 4 or 5. They pay for it with ten seconds of work just when a node has died,
and the newest results are on one node where they were on three. Cheaper merging shrinks their gain further. Both are in `experiments/`.

## A wrong measurement

The first standbys cost as much as the product, and failed over as quickly. A profile showed that they had never rested. The prototype kept its messenger in a static field, and worked once that was kept for each node. We take it that the warm-up's nodes had overwritten it.

## When spares take their turns

A trace at 2M/s showed that nearly every second's slowest acceptance fell in its first 70 ms, and that the spares made two more bursts on every core, at 80 and 160 ms. Four things changed, and the machine was too noisy to time them apart.

| Change | Why |
|---|---|
| A node's spares are spread over 60 ms around their turn | Three at once on each node took all 8 cores for 15 to 25 ms |
| The turn counts from when the epoch was covered, by up to 80 ms more | At 20M/s the last write is at 60 to 100 ms, so the spares had begun beside it |
| It counts from when the primary fell silent, if it has | A spare waited its 80 ms for a node that had not answered for 600 |
| A second's checkpoint is written 300 ms later | Its results took 13 to 20 ms of a disk thread, and several syncs, inside the burst |

Alerts' steps take about 30 µs, and handing each to a thread and back cost as much again. They now run on the loop while they stay under 250 µs. Hand-overs fell from 2,210 to 670 a second, and `wake_ups` from 0.10 to 0.08 core, both under a profiler.
