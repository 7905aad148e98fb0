# The promises, checked through handovers and reused names

A model that did not write the code made this check at 027c9fba.

**Method.** Real nodes as processes, on three shared cores, so delay was not judged. Clients' requests and replies were recorded and then judged. "Kept" means in these runs.

| Run | Load and checker | Nodes | Faults |
|---|---|---|---|
| H, 6 runs | A new load and checker: 150,000 rows with late ones, 2,661 handovers, readers, sinks. It caught both errors that I planted | 1, 3, 4 | Pauses of one and all, cuts, kills of one and all, kill loops, SIGTERM, a drain, declare-lost, a rolling restart |
| L, 3 runs | A new load and checker: 36,000 rows, 900 requests that mix replacing, DROP, CASCADE, PURGE, ALTER, backfills and short retention | 3, 5 | Pauses, cuts, kills of one and all, SIGTERM, emptied disks |
| S, 6 runs | A new load and checker: 12 kinds of dropped query and 4 replaced ones, against twins that stay | 1, 3 | 3 to 9 kills in the replay and its trials; 65 s down |
| O, 1 run | `promises/outside`, seed 1501: 253,000 rows | 3 | Pauses, a cut-off, repeated kills, a corrupt disk with all killed |
| R, 2 runs | The load and checker that tested 0.4.0, seeds 1501 and 1502: 253,000 rows. Its checker predates `onward`, and complained of 791 notices. In seed 1502, 199 of the 200 that it printed differ only in that. The other is a lead, below | 3 | A pause of all for 24 s, kills, emptied and old disks, a partition, one-way and lossy links |
| Probe | Single requests, read by eye | 1 | None, or one kill |

| Promise | Verdict | Evidence |
|---|---|---|
| P8, P29, P101, P110 | **broken** | A43: a name's next query with a shorter retention puts the dropped one's results out of reach, and its sink skips them. Otherwise P8, P29 and P101 held in H, L, S and O |
| P26, P85 | **broken**, by known W61 only | O: one dropped reader had two notices after its `ends_at`. The later one counted rows from after that end. In H each second's count and span were exact through the handovers |
| P1, P2, P5, P6 | kept | H, O, R: each acknowledged row was in the log once, at its offset |
| P3, P4, P51 | kept | O, R; a probe of the 64th and 65th number |
| P7 | kept | O: only the form of 5,978 refusals |
| P9 to P12 | kept | H, L, O, R. R had four marked `INCREASE` windows that differ, like those in journal/runs/original-checker-on-0.5.0.md. I did not trace them |
| P13 to P23, P25, P86 | kept | O, with 8 forks |
| P27, P28 | kept | H, L, O. Subscriptions outlived pauses of up to 9 s with no line lost. A node that woke up cut off ended them within 2.2 s |
| P31, P32, P33 | kept | O; L: SHOW agreed after each request, failed ones included |
| P34, P144 | kept | H, L: no window partial, repeated or left out |
| P35, P146 | kept | L: 16 streams dropped with CASCADE began at offset 0; probes with a pending replacement |
| P36 to P39 | kept | O; no node exited by itself in any run |
| P42, P43 | kept | S: all 72 dropped queries gave their windows and `ends_at`. No subscriber in H or L got a stop |
| P44, P64 | kept | H on four nodes: a drain, two lost nodes replaced, and a rolling restart lost nothing. Stalls were not timed |
| P62 | kept | O |
| P71 | kept | L: 39 purges; older cursors got 410, and the queries went on |
| P87 | kept | L: no window was passed over untold |
| P105, P115, P119 | kept | R: no complaint |
| P114 | kept | H, L: readers had each window of a replaced input once, with its notices |
| P125 | kept | H: 190 repeated posts had the same body, and none came after a newer post. Overlap in time was not measured |
| P136, P139 | kept | One probe of a watermark on the data, with `Sent-Through` |
| P104 | not checked | R's checker has 0.4.0's rule for counts. It complained of 17 in 4,542, which I did not trace |
| All others | not checked | No clock fault, full disk, power cut, token, backup or connector |

## Leads

1. Seed 1502 of R, once: a replaced `HOP` with a table join had a `late` notice of 16 rows where the checker expected none. It may be the documented notice of rows left out while gathering. I deleted the record before tracing it, and a second run of that seed had no such complaint.
2. Once, in H on overloaded cores: a backfilled replacement that never took over was given up. `stopped_queries` then named the healthy query, and the log advised `CREATE OR REPLACE`.
3. By reading: a suspect's fork is held until the founding shards have caught up, but `Laggards.isFarFrom` gives it up after 60 s of their lateness. So a replay of over a minute may lose a light dropped query's windows with no trial.
