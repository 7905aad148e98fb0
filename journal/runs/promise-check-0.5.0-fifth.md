# The promises, checked with tokens, sinks and restores

A model that did not write the code made this check at 99cc0d7d and 63f01f3d.

**Method.** Real nodes ran as processes on five cores that other work shared, so delay was not judged. What clients sent and got was recorded, and then judged. "Kept" means in these runs. Later commits were not run.

| Run | Commit | Load and checker | Nodes | Faults |
|---|---|---|---|---|
| O, 3 runs | 99cc0d7d | `promises/outside` with `all`, seeds 77, 78 and 4104: 2.6 million records. The last two had no complaint | 5, 3, 3 | Recovery took up to 112 s, so only nine faults fitted in: pauses, repeated and overlapping kills, a kill of all, and emptied disks |
| S, 3 runs | Two at 99cc0d7d, one at 63f01f3d | A secure cluster with 60,000 rows, 251 tokens, five sinks whose receiver fails one post in ten, and a standby. Each run ended with the loss of all nodes and a restore. No errors were planted in its checker | 3, 3, 5 | Kills of one and all, SIGTERM, pauses, cuts, an emptied disk, full disks on one and all, and steps of one and all clocks by 20 s to a day, each undone within 20 s |
| R, 2 runs | 29d15eef, 63f01f3d | 32 names with five lives each, kept for an hour or 2 s. 425 reads from cursors, 616 SELECTs and 64 sinks, against a live subscriber | 3 | None, or a kill of the leader |
| T | 63f01f3d | A revoked token, tried 4,400 times at a node as it returned, and on subscriptions to raised keys | 3 | Kills, a cut, a pause, an emptied disk, and a pause with a cut |
| U, 2 runs | 63f01f3d | An upgrade from 0.4.0 | 5 | A finalize beside older, paused, drained and dead members, and one held in a paused node |

| Promise | Verdict | Evidence |
|---|---|---|
| P19, P178 | **broken** | R: once a dropped query has expired, a SELECT whose lower bound reaches into it is short, with no error or notice. Release 0.4.0 does the same |
| P8, P29 | **broken** | R: A43 is fixed for subscriptions, sinks and a SELECT on `accepted_at`. On measured time, a SELECT of the kept windows still gets 410 |
| P201 | **broken** | S: 13 requests with records were accepted just after their token's revocation, by nodes that had yet to hear of it. A probe showed the same for a table's rows. Statements were refused |
| P26, P85 | **broken**, by known W61 only | O, seed 77: a dropped reader's last two notices were dated after its `ends_at` |
| P28 | **broken**, probably by known H55 | O, seed 77: two nodes sent nothing for 2.0 and 2.2 s, 18 s after all were killed, on overloaded cores |
| P25 | not settled | O, seed 77: the judge saw no cause for 156 `lost` lines just after the load ended. Nodes were logged as slow then, and progress moved in steps of up to 0.6 s. The lines ended 3 s and 18 s later, which fits a stall and the wait for producers. In two runs of S, windows were marked before the first fault, while the cores were overloaded. Those were not traced |
| P1 to P7, P9 to P18, P20 to P23, P27, P31 to P38, P42, P43, P45, P51, P62, P86 | kept | O. S also checked the log and each window against a serial run |
| P39 | kept, with a lead | O, S: nodes exited only when a disk had no byte left, with code 74 |
| P24, P143 | kept, in part | S: no step was adopted, ingest went on, and `accepted_at` stayed within 100 ms of each request's span. No step lasted long enough to be believed |
| P46, P191 | kept, in part | S: records got 429 `disk_full` when all disks were full, and were taken when one was. `DROP`, `PURGE` and an order to an alarm worked in 5 of 5, and the cluster recovered |
| P56 | kept, in part | S: 937 requests beyond a token's roles got 403, and none was served |
| P57 | kept at 63f01f3d | S, T: no request succeeded 2.2 s after a revocation. At 99cc0d7d a subscription to raised keys read on for 6 s. After be399e49 it got no line in 3 of 3 rounds, nor in S |
| P58, P103 | kept, in part | S: no token was in a folder, log or archive. No sink's secret was in a listing, log, audit entry or archive |
| P59, P205 | kept, in part | S: each token had its two entries, with no gap. After a restore the numbers jumped to `end_of_log_lost` |
| P96, P108, P109 | kept, in part | S: restored to the same addresses, each resent row counted once, and each unmarked window equalled the serial run. The archive was unchanged. Sinks were paused, and then went on |
| P97 | kept, in part | S: all that was acknowledged before the last printed lag was restored. Outside faults the lag stayed under 1.4 s, but for 10 s at one standby's start on overloaded cores |
| P129 | kept, in part | S: the standby outlasted each outage of the cluster |
| P101, P110, P125 | kept | S: 4,180 posts gave each window once and in order, with the same body for each key and no overlap. R: sinks got the kept windows, or a notice for expired ones |
| P106, P107 | kept | U: finalize was refused in four cases, worked once the members were drained or lost, and did not take effect late. Each of 314 rows came once |
| All others | not checked | Among them are connectors, power cuts, and the wait in `cluster restart`, whose fix had not landed |

**Counts.** 57 promises were kept, some only in part. Eight were broken, three of them by known bugs alone. One is not settled.

Two complaints were the checkers' own mistakes, and were corrected: a late row counts while its window is open, and a replacement's first window is later than its `starts_at`. R also complained once of a correct 410 for a cursor at 0.

## Leads

1. With 200 kB free on every disk, two nodes of five exited: one could not write its tokens, and one a manifest of results. The manual names only a tick that cannot be written. Both started again, and nothing was lost.
2. A sink whose query's life had been forgotten got a `lost` notice that ran to the present, over windows that it then received. `Attempt.passDeleted` uses the present time there.
