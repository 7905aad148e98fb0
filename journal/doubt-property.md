# Testing that whatever differs is told

`DoubtPropertyTest` generates stacks of 17 windows, sessions, counters, patterns, unions, joins and alarms. Each runs on a simulated cluster through up to two troubles, on arrival time or on either kind of watermark. It is compared
with `run` over every row. The troubles are late starts, drops, reused names, backfills, replacements, falling counters, late rows, pauses, restarts, emptied disks and restores from a backup. In six more seeds a source loses rows, and reports that after the rules have changed.

The cluster's course follows from the seed. Sinks post all through it. Afterwards a real HTTP server stands in front of a node, and HTTP, the Java client, `tail` and `SELECT` read from the start and from a later cursor.
The client and `tail` are cut off twice, and `tail` is restarted from its cursor file. `run` also reads the log of each trial that had no fault or change of definitions.

## What it does not ask for

| Case | Why |
|---|---|
| A line for an empty window that began before its query, or [in its start](../docs/layers.md#how-far-a-doubt-reaches) | A query sees only the records from its start on |
| A warning for a key of an alarm that has already parted from the ideal run with one | It is compared again once both have the same change |
| A warning from a dropped query for a row that came after its `DROP` | It never saw the row |
| The same `at` from an alarm on records by arrival, after a stall | The record does arrive later. `SimulationTest` checks those alarms exactly |

## On release 0.4.0

Built against 71131938, the test fails 26 of its first 36 seeds. These are the first faults of some:

| Seeds | Fault |
|---|---|
| 0 and 12, which have no trouble | An alarm on `RAISED` goes by arrival, so its changes depend on how rows are cut into requests ([A2](bugs/a2-alarms-miss-outages.md)). Most seeds on measured time show this too |
| 2, 4, 13, 16, 25, 26, 28 | After a late start or a reused name, a step is NULL with no mark, for every consumer ([A3](bugs/a3-marks-stop-at-operators.md)) |
| 7 | A late row leaves a window out, and `SELECT` and `run` do not cover it |
| 19 | A late row makes a later result short, past its notice |

## On 0.5.0

It found [A20](bugs/a20-raised-count-is-wrong-after-its-notice.md) and [A21](bugs/a21-notes-of-run-reach-too-little.md). After those fixes, about 400 further seeds showed no fault of the product.
