# One judge of marks and notices

## The problem

Release 0.6.0 broke promise 9 in a dozen ways, and every checker passed it. Three checkers each had their own idea of which node serves a stream, and each had
been narrowed to fit the product: a producer was gone once it had tried another node, a refusal never counted, and a window that held a whole wait needed no mark.
Their producers also had one habit each. So the judge was written from the contract and the HTTP reference alone, by a model that did not read the product's rule.

## Options

| Option | Verdict |
|---|---|
| Tighten the three checkers | No. The rule would be written three times, in two languages |
| Compare marks with the holds in the log, as `Marked` does | It shows that the engine obeys the log, and not that the log is right. It stays for that job |
| Compare each run with a twin that has no fault | Real processes have no twin, and a producer's retries change what it sends |
| One library over what clients saw, with a file format | Chosen. The simulator calls it in process, and the rig for real processes on a file |

To know which rows a window lacks, the judged queries group by the request's id. That needs no serial run, and no model of the watermark.

## Readings of the contract

Clients cannot see when the cluster learns something. So each question has a *surely* and a *may*. A mark is demanded only by the first, and is called needless only against the second.

| Words | Reading | Why |
|---|---|---|
| A stall | A wait of over `ordinary_ms`: 600 ms with `--delays`, 750 ms on real processes, and 1 s in the usual simulation, whose links can be slow | The contract gives no figure. Every request takes some time, so a window counts as changed only if it would differ from every run with ordinary delays |
| Took or refused | The sender heard the reply before it sent the row in question. A node that refuses the row itself serves from then on | A request whose reply was lost may have been taken by any node that it went to |
| The usual pause | Surely the least of the sender's last three pauses, under any id. It may be the longest | One pause is enough, or a second report could never be awaited |
| On time | Surely, with half of the watermark's delay to spare. On a watermark that follows the data, by the highest stamp that anyone had sent | A row with no slack is made late by an ordinary delay |
| Heard elsewhere, on time | A request of the same id and stream was taken or refused at another node, within the delay. With no watermark, any such request | A sender with no id, or a new one each time, is never heard elsewhere |
| Has a request outstanding | One that was first sent *before* the one that was heard elsewhere | Nobody can know of a later one |
| Takes nodes in turn | It has twice come back to the node though no failure drove it there, and has been away for at most 30 s or twice its longest absence | That covers proxies that go round, draw lots or rest a failed node, and leaves out a producer that only fails over |
| Marked | The line has `gap`. With no line, a `lost` line on measured time, or also a notice on `accepted_at` | A notice is promise 10, and comes too late for whoever has acted |
| May have changed it | The window overlaps the wait, or that of a row which queued at its sender behind it. That includes a window that holds the whole wait | A sampler that blocks takes fewer readings |
| A row that queued at its sender, on measured time | It must be told. With no mark it is a lesser fault | It was not *sent* on time, and a sender that sends its newest rows first has chosen that |
| Is told when it lands | Only if it landed through the node where it lay | One that its sender gave up there never lands |
| A row that was never acknowledged, and is not in the log | Is owed nothing | |

The contract makes no exception for a backlog that trickles in untold, and neither does the judge. The producers do avoid that case, which no cluster could tell
from a burst: one that sends no `Request-Age` works off its backlog in less time than the stall took.

A mark is needless only if nothing could explain it for 3 s before, and for as long again as a stall lasted and 3 s more. On starved cores a real node can stall
with no fault, so those findings are leads there, and exact only in the simulator.
