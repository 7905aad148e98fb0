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

## What it has found

| Build | Run | Verdict |
|---|---|---|
| 0.6.0 | Five real nodes, seed 1, 240 s | Broke four clauses: short windows, stalls and backlogs with no mark, and false raises. All were under producers that take nodes in turn |
| With the first fixes of Z1 to Z4 and Z7 | The same | Short windows, stalls and backlogs with no mark, under producers that take nodes in turn, after a restart or an election |
| The same | Three real nodes, seed 2, 300 s | Kept |
| With expected producers in the log | Five real nodes, seed 1 | Two short windows with no mark, which is JD1 |
| The same | Three real nodes, seed 4, 660 s | Kept |
| The same | 100 seeds of `--delays` | Four failed: a refusal and then a frozen node, a slow producer through an election, a random proxy whose leader died, and JD2 |
| After "Tell of all that the cluster's own delay may have changed" | Five real nodes, seed 1 | Kept |
| The same | 40 seeds of `--delays` | One failed, which is JD3 |

A change to the product moves every seed's course, so `JudgedStallsTest` plays stories like those four and JD1. Only that of JD2 fails. The others were written after the last change, so they do not prove that their seeds' bugs are fixed.

The first simulated runs passed 60 of 60 on a build that real processes broke. They had few slow producers, and seldom struck one node twice. With more of both, 4 of 100 failed.
Four other failures were the judge's own: it wanted a late notice again from a subscriber that had resumed past it.

Every real run had needless marks. Most were on streams that never used a node which was restarting, or on a replay just after a stall. None has been traced, and some may be true stalls of starved cores.
Producers that send their newest rows first also lose backlog rows with only a notice.

## The older checks

None has been removed.

- **`NotOurDelay`** now has the judge beside it in every seed, as `Judged`. To compare them, seeds 1 to 30 were run with every mark and notice hidden, and each check listed the windows that it missed. The judge wanted every mark that the older check did, and many more.
  It passed over three windows of seed 6, whose only subscriber left before their notice was due. The older check looks for that notice in the log. Give `Judged` that demand, and `NotOurDelay` can go.
- **`Marked`** compares marks with the log, both ways and for alarms too, which the judge cannot do. Its excuse `hasLandedIn` can go with the entry that it reads.
- **The promise checker's** `our_delays_mark_every_layer`, and the outside checker's P22 and P23, judge queries over queries and alarms on records. The judge does not know those yet.

## What is left

1. Fix JD2 and JD3. Then run 500 new seeds of `--delays` and five real ones, at least one of them for over 11 minutes. A simulated seed takes about 15 s of CPU.
2. Teach the judge queries over queries, joins, `FOR` timers and alarms on windows. Then have both Python checkers write this history, and delete their own rules of who serves.
3. Give the producers `Sent-Through`, line protocol and `Producer-After`. The judge does not yet know that a producer can say that it has finished.
4. Add clock faults and partitions to the real rig, and an alarm on silence to `--delays`.
5. Trace the needless marks, and make them fail a simulated run.
6. Plant a bug in the holds, to show that `--delays` catches it. It has not been run on 0.6.0.
