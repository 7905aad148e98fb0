# Alarms on RAISED

**The problem.** `RAISE WHEN COUNT(*) >= 2` over an alarm's raised keys must be exact with a million of them, days after their results have expired, and for a reader that begins while they are raised.

**The roofline.** One addition for each change below, and one counter for each key above. The keys that are raised at the start must be read once.

## The count

The reader is an ordinary reader of results, on windows of 1 ms. The planner makes each `COUNT` a `SUM` of +1 for a raise and -1 for a clear, and `CountAlarm` keeps the running totals. Matching, folding, marks and failover are those of any layer.

A clear has the key of its raise and nothing else of it. So the reader may name only keys, and join no table. Letting it read reported values, or take their `MAX`, would need a second copy of every raised key, at about 300 bytes each.

## The start

A derived stream is written in pieces, and another node may take over between any two. So the opening rows must be the same on every node, at any later time. These were weighed, and only the last was built:

| Way | Why not |
|---|---|
| Run the reader in the shard of the alarm below | An alarm with a million keys has a fork of its own, and a new query starts in a founding shard |
| Have that shard store its raised keys as a result | A new kind of stored result, with its own retention and copies, and one step that writes 40 MB |
| Read what is raised, and begin again if the writer dies | The rows of the first try are in the log, so every reader would have to tell the tries apart |
| Read what is raised now, and undo the changes since the start (`Opening`) | Chosen. The changes are kept until the reader has had them |

A key's first change after the start says what it was before. So the read may be made in 16 pages at different times, and none holds up the alarm below for long. It includes the keys that wait to be cleared by hand, since their clears are still to come.

Only readers that begin with the stream see its opening, so they share it as a cohort does, and the sequencer refuses any other.

## Measured

In one run on three cold nodes that shared 6 cores, with heaps of 3 GiB, 1,000,000 meters were raised under 100,000 transformers. Two new readers had the whole count 4.3 s after their `CREATE` was sent. The counts were
the same after a restart of every node, and followed nine meters that returned and went off again.
