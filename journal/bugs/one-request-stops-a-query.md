# One request of history stopped a query that cannot be split

This is what [H94's fix](h94-a-burst-stops-an-increase.md) left open. The leader paces batches, and takes or refuses each one whole.

**How it showed.** On simulated heaps of 12 MB, one request of 12,000 readings stopped an `INCREASE`, and one of 24,000 a ranking. The limit that was met is that of one batch's partial, 8% of the heap.
A fold counts 128 bytes for each reading of that `INCREASE`, and 64 for each group of the ranking. A part of `ingest` is 4 MiB of encoded rows, so it was enough on a small heap.

**Fix.** The entry node tries a large request before it packs it (`StepRoom`, `StepTrial`). It folds and merges the rows for the queries that they could overfill, under 80% of a fork's limits, and answers 413 if one has no room.
A repeat of a request that was applied still gets its first reply. `ingest` halves its requests until they are taken. No message or stored record changed.

Nearly all requests skip the trial. Their stamps span under a second, or they would fit at 8 KiB a row, or they would fit if each row made a group and a pane of its own.

| Also considered | Against it |
|---|---|
| The leader refuses more rows than `SlowStart` allows in a second | That bound assumes 256 bytes a row. It would refuse the requests of `SlowStartTest`, which fit, and any large request to a query with a narrow filter. A 413 is for good, so a guess costs more than in a 429 |
| The same, but with what earlier seconds have shown to be cheap | A new leader has seen none, so a steady producer could be refused for good after an election |
| Give such a step more room | It moves the limit. A request may have 8 million rows |
| Work the step in spans of stamps | It would refuse nothing. But a partial covers whole batches, so it needs reruns that name a span, and a new rule for coverage |
| Cut the request at the entry node | A request is all or nothing |

**A second hole.** With requests that each just fitted, the `INCREASE` was still stopped if it had first had live data. Ten requests were taken within 300 ms, where the bound was 6,247 rows a second.
A replay that is held back leaves the watermark standing for over a second, and `BacklogPace` then used its allowance for a wait in place of its bound on a second. That allowance divides the state by the rows of one delay, which in a replay are many.
It now takes the lesser of the two.

**A third.** A new leader bounded nothing for 3 s, so that it would not refuse a steady stream whose usual rows it had yet to see. An election in the middle of a file therefore stopped the query.
It now spares only a second whose rows have moved the data on by under 2 s, which is the growth that any stream is allowed. It also trusts no report in that time. It had not seen the replay held back, so it took it for live data, and one report gave a row a cost of 0.
The first try spared 3 s of data. Two requests then got in together, and the query was still stopped: a partial may take a quarter of the free memory for state, and that had fallen from 837 to 738 kB, for a request of 768.
`SlowStartTest.norDoesOneThatANewLeaderMeets` failed before.

**A mistake.** The first trial had no tables, and judged a query with a join by the most that it could take. A model that reviewed it had 180,000 rows refused for a sum with one group an hour, which 0.5.0 answers.
The trial now joins the node's own copies, however far they have come.

**What is left.** The connectors do not halve their requests. They stop with the error, and lose nothing that they have acknowledged. Theirs are at most 4 MiB, which a plain `INCREASE` has room for on a heap of 512 MiB.
The entry node judges by its own heap, so nodes should have equal ones. A trial keeps back a fifth of the room, and state that grows by more before the fold can still stop the query.

**Tests.** `LargeHistoryTest`, and `LargeHistoryIngestTest` on a real node.
