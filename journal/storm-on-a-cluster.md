# What stood between the baseline and a fast storm

## The problem

The baseline needed 4.7 of 8 cores for 2M records/s and missed 300 ms ([baseline.md](runs/baseline.md)). At 10M/s it used every core and
fell 10 s behind. Our guess before the first profile was that folding would dominate, since it is the only step that touches every
record. It was a tenth of the cost. Nearly all of it was work that does not depend on the rate, done at the same instant by everyone.

Figures here are single runs of 3 nodes on 8 cores, with a 15 to 35 s calm. Other work kept the VM's other cores busy, and the same
build varied by 2x in p99 from run to run. So read them as directions. The current figures are in
[docs/performance.md](../docs/performance.md).

Two tools found almost everything: async-profiler by thread, and a temporary log line at five points of each whole second (tick
applied, partial sent, partial received, results made, results written).

## The machine

On this VM an L3 miss takes 150 to 330 ns, and the first touch of a page up to 6 µs, because freed pages go back to the host. So
a large working set or a growing heap costs several times what it would on bare metal.

## What helped, in order

| Finding | Change | Effect |
|---|---|---|
| Merging partials took 0.8 core a node, about 600 ns an entry, all cache misses | Flat arrays in the shard ([shared-panes.md](shared-panes.md)) | 0.25 core |
| At each whole second all three replicas closed all 8 partitions. Results were written 105 to 130 ms after the second | Replicas take turns 60 ms apart, and subscribers read from the one whose turn is first | Written after 65 to 85 ms |
| Under overload, reruns were two thirds of all records, so a cold start never recovered | The entry node makes no rerun while the first run's node is heard and has not had time to send | Reruns under 1%; a cold start at 2M/s clears in 10 s |
| Windows on whole seconds sent their groups five times a second | A lane with 1 s epochs | 7.3 to 5.2 cores at 10M/s |
| Young collections took 40 to 130 ms as the heap grew into untouched pages | A pre-touched heap that seldom grows ([jvm-profiles.md](jvm-profiles.md)) | 8 to 15 ms |
| Any burst recruited all four folders, and each then sent a whole partial: 12 for a replica to merge | A folder joins only for lasting load | 5.7 to 4.5 cores; p50 from 395 to 203 ms |
| A node refused a storm's onset while a third of the CPU was idle, and the leader's limit then took seconds to lift | Wait 200 ms, and let a queue stand for 800 ms, before refusing; set no first limit for 2 s | NDJSON at 3M/s: worst second from 2,200 to 450 ms |

## What each gain costs

- **Turns.** If the first replica dies, its partitions are 60 ms later until it is marked down. Two thirds of results now cross the
  network even in a cluster of three.
- **One-second epochs.** A dead node's open partial holds up to a second of its batches to rerun, not 200 ms. The last partial of
  a second has more entries. A checkpoint of that lane can only be made at a whole second.
- **Patient admission.** A real overload is answered up to 0.6 s later, and results in that first second are later.

## What failed

- **A lower priority for the compiler's threads.** It was meant to protect the loop. Under load, hot code stayed in the profiling tier,
  and the cluster was still 17 s behind after half a minute. Only computing threads have a lower priority now.
- **Refusing reruns for a flat 2 s after dispatch.** The simulator found at once that a replica which had dropped partials for lack
  of room then stayed 1.3 s behind for good. The wait now ends 200 ms after the partial should have been sent.
- **Adding a folder when a job had waited 50 ms.** Jobs waited because the pool was busy with shards, so more folders only made more
  partials.
- **Estimating the parser's pace from the last 16 bodies.** They were mostly tiny, so a few large ones looked like 700 ms of work.
  Fixing that alone did not stop the refusals.

## Not tried

- Sending a partial shortly before each second, to make the last one smaller. It adds half again to the merging.
- Writing the log with direct I/O, to spare the page cache's first touches.

## What was left in the delay

[whole-second-burst.md](whole-second-burst.md) goes on from here. At 2M/s, a whole second's results take about 3 ms for the tick, 15 to 25 ms to finish the partials, 15 to 40 ms to merge and close,
and 20 to 40 ms to write 140,000 rows to 600 sockets. The measure adds the longest wait of any request in that second: a 20 ms tick,
up to 6 ms for its batch, a sync, and any collection.

At higher rates the steady state holds well past the rate that passes. What fails is the first seconds of the storm and of each
move to a new region, when tables grow and compiled code meets branches that it has not seen.

NDJSON at 3M/s misses for the same reason. Its first second had a p99 of 469 ms, and most others were under 200 ms, on 5 of the 8 cores.
