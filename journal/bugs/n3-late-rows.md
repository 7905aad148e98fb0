# N3: a late row was left out of windows that were still open, and nobody was told

**How it showed.** With a delay of 2 s, a reading that came 3 s late was missing from an hourly total, although that window stayed open for most of an hour. The result had no mark.
Only the producer's reply and `S_late` showed the row.

**Cause.** The fold dropped every row below the watermark before it matched any query.

**Fix.** From the seventh edition a block's late rows are matched with the others, and `LateSieve` then judges each match by its query's windows. The row counts if none of them has closed.
Otherwise it goes to the query's [twin](../twins.md). A block with no late row skips all this.

| Difficulty | Answer |
|---|---|
| Queries in different zones shared a fold with hourly panes, but their windows close at different times | The `Cutoff` is part of a fold's identity. A checkpoint of the shared fold is restored into each |
| The watermark has passed the row's hourly pane, but not its day | The row waits in the pane that ends with the day |
| A `HOP` whose size is no multiple of its slide has two panes in a slide, and the watermark may be in the second | The first is merged behind the shard's time. The second has not been released yet, so panes stay in order |
| In a zone, that second pane was released hour by hour | New queries let it wait whole. One from before the upgrade may have released some, so it tells such a row and does not count it |

**Rejected.**

| Option | Why not |
|---|---|
| Count a row in those of its sliding windows that are open | It would go into a pane that has been packed or joined with others, and windows would disagree about which rows exist |
| Let the shard decide | A partial does not say under which watermark each row came, and a watermark on the data moves inside an epoch |
| Put a late row into an open session, or among a counter's readings | Those take each key's rows in order, and have passed its neighbours on already. Whether its session is open also depends on its key's closed sessions, which are not kept. Such a row is told |

**Tests.** `LateRowsTest` in the engine compares every kind of window with a reference that takes one row at a time. `MeasuredSimulationTest` does so under faults.

The benchmark's reference used to infer the watermark from an ack's count of late records. That bounds it, but does not say whether it had passed a window's end, so the driver now reads the stream's holds.
