# One file, the same results from `run` and `ingest`

Four readings out of order gave `LAST(kwh) - FIRST(kwh)` = 5 in `run` and -3 on a cluster. `run` sorts by stamp, so its offsets followed
measured time, and a cluster's did not. An export sorted by meter was worse: its first part moved the watermark to the end of the period,
every later meter was late, and `ingest` exited with 0.

## FIRST and LAST

They now go by stamp and then offset, in every window of a stream with a watermark. The state grew by one word.

| Way to keep 0.1.0's results | Why not, or why |
|---|---|
| New aggregate kinds in new plans | Simple, but a query that 0.1.0 created would go by arrival until somebody replaced it |
| Decide when a window closes | The state would have to keep both answers for every group |
| **Records from before the rules changed have no stamp** | Chosen. They tie, and fall back on their offsets, so a replay gives what was delivered |

A written state flags its stamp in bit 62 of the offset, so 0.1.0's checkpoints are read with no version. That costs about 11 bytes
for each state in a partial. A window that is open during the upgrade takes the older records as the earlier ones.

## Ingest

| Way | Why not, or why |
|---|---|
| Hold the watermark while a file is sent | A new mode in the sequencer, a lease for a client that dies, and all the file's windows open at once |
| Only fail on late rows | The commonest export could not be loaded at all |
| **Sort in the command** | Chosen. `run` has the external sort already, and sharing it also gives ties the same order |

Sorted parts are cut by their size in bytes, not rows, since a part gathers rows from anywhere in the file and may get all the long ones.

Failing on the acknowledgment's count comes too late: the rows are in the log, and sending them again doubles them in every window on
`accepted_at`. Probing with the earliest row alone leaves that row behind. So a stream's description says which stamps are on time, and a
part is checked before it goes. The count stays as the last word. A pipe may be a live gateway, where stopping at one late row would lose
all that follows, so it fails only at its end. A row with no stamp is late in `run` too, and fails nothing.
