# The complaints of two earlier fault scripts, traced

A model ran `power-cuts.py` and `partitions.py` on 6bc219cd and on 0.4.0. No complaint was a lost record or a wrong value. One run led to [H54](../bugs/h54-light-dropped-query-is-given-up.md).

## Power cuts

Each build had runs on one, three and five nodes, once with the script's own clients and judge, and once with those of `promises/outside`. That made about 30 cuts for each. The first histories were also given to the newer judge.

| Complaint | Trace |
|---|---|
| The old judge, on both builds: windows on measured time have too many rows | It leaves a late row out of every window, though since 0.4.0 it counts in those that are still open. The newer judge finds every window of the same histories right |
| The old judge, on both: unexpected lines | They are notices, which it predates |
| The old clients get late notices twice | They resume with no `notices_after`. The newer clients get each once |
| `delayed` notices and `lost` lines with no cause, on both | Stalls that are under 3 s apart are one, and are marked for as long again. The manual and the judge now say so. Two notices of one run still fail. Their span fits a stall that began with the cold node's first refusals, which the judge does not join to the rest |
| `lost` notices with no cause, on both | A disk was lost in the cut, which is [L9](../bugs/l9-old-disk-beside-a-lost-one.md), and the script did not tell the judge. Once it does, the notices pass the judge's span by about 0.2 s at each end, since syncs are slowed and the script does not wait for the recovery |
| Too few late rows in one acknowledgment, on both | In the run that was traced, the data had jumped by 74 s, and such a stamp is not believed at once |
| A new reader's first late notice counts too many rows | It sums up its input's earlier notices. The judge takes that input to be under 5 s behind, and passes it when allowed 30 s |
| The script never ends | A worker of the judge was left waiting after its pool had been ended. It had inherited the script's handler for SIGTERM, which `promises/outside` now removes |

## Partitions

With the judge that knows notices, all the default faults passed on three nodes: 13,640 acknowledgments and 32,184 windows. The older judge takes any `lost` line for a fault.
It met one for a window on measured time, in faults that followed each other for longer than a hold's 20 s. All four subscribers got the same line.
