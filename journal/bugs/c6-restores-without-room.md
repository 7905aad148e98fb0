# C6: forks restored their checkpoints without room

**How it showed.** From the first list of known bugs. A node with 24 forked alarms came back on three eighths of its heap, and held 1.79 MB of windows in a share of 1.20 MB.

**Cause.** A fork waited for room before a step, but not before a restore. Nor could it know what a restore would take: a checkpoint's bytes say little about its size in memory.

**Fix.**

- A checkpoint records what its windows took. One from an earlier release has no such figure: it is admitted by its length, and 16 times that is set aside while it is restored.
- `RestoreGate` refuses a fork's checkpoint until there is room, counting the restores and steps under way. The replica lets go of the bytes meanwhile.
- A waiting replica reports the state as if it held it. The placement controller then moves forks or stops the largest, as for any full node. The status names the cause.
- A query that was stopped or dropped still owes windows. After 15 s one such fork at a time may restore into a share that is not yet full, or nobody could ever give them.

**Tests.** `RestoredForksTest`: one node comes back smaller, and then all do. Both failed without the fix.

**Not covered.** Founding shards still restore at once, since ingest waits for them. They shed their large queries afterwards.

**Cost.** The checkpoint file has version 3, within data format 4. A replica that waits gives no results, so its shard has one fewer.
