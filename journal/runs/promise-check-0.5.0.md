# The promises, checked at cc86074e

A model that did not write the code recorded what clients sent and got while nodes failed under load. It checked each record against the 206 promises that were listed for 0.4.0.
Of those, 52 were kept, 4 were broken and 150 were not checked. "Kept" means in these runs. No run lost or doubled an acknowledged record, or gave a window that differed from the serial run.

## The runs

All but the last had three nodes. They ran on three shared cores, so delay was not judged. Runs 2 to 5 replaced and backfilled queries, and reused their names.

| Run | Commit | Load | Faults | Result |
|---|---|---|---|---|
| 1 | a94aeb48 | `promises/outside/check.py ./millrace PORT 3 78 120 all`, with 2.4 million records | An emptied disk among overlapping kills, repeated kills, a damaged disk and a restart | P25 and P45 fail |
| 2 | 87f3e2c3 | 115,000 records, 171 queries, 1.9 million checks | A kill, a restart, pauses, full and one-way cuts, and an emptied disk | P29 fails |
| 3 | 8b32f3c4 | 115,000 records with stated progress, 194 queries, 1.8 million checks | Kills of one, two and all nodes, partitions, short pauses and an old disk | P29 fails |
| 4 | cc86074e | 90,000 records, 149 queries, 1.3 million checks | Kills and pauses of one and all nodes, a short cut and an emptied disk | No complaint |
| 5 | cc86074e | Five nodes, 74,000 records, 128 queries, 1.5 million checks | A partition, a pause, two nodes killed and an emptied disk | No complaint |

Five runs on one node, with no faults, gave two streams the same rows and statements, but made a few of one stream's rows late. Each window that differed needed a notice in every subscription, `SELECT` and sink. That found the fault under P85.

## Broken

| Promise | What happened |
|---|---|
| P25, P45 | A disk was emptied as another voter restarted, so subscribers were told of a possible loss (L9). On a watermark that follows the data, some notices began 22 s earlier than others. That is W60. The product is wrong, and the judge is right |
| P29 | An alarm on `RAISED` of an alarm on measured windows got an `ends_at` up to 0.6 s before its `DROP` was sent. No window was missing. 0.4.0 does not do this |
| P85 | After a replacement, a new subscriber, `SELECT` or sink had no notice of an earlier row that was stamped past `max_ahead`, though it got that stamp's window |

One more fault is against the manual. After one failed post, a new sink sent all the old late notices that followed a far stamp. 0.4.0 does not do this.
Scripts showed it, and those of P29 and P85, again at cc86074e.

## Kept

P1 to P23, P26 to P28, P31 to P39, P42, P43, P51, P62, P74, P75, P86, P87, P89, P104, P105, P114, P115, P119, P120, P123 and P124. Only run 1 checked P8, P13, P17, P35, P43 and P62.

In run 3, two readers were dropped while over 15 s behind after a restart of all nodes. They ended with the documented error. The cores were overloaded, and no other cause of their lag was sought.

## Not checked

All the others. They include delay and scale, clocks, full disks, changes of members, security, connectors, sinks under faults, backups and upgrades. No run had a power cut, or more than five nodes.

## Where a checker was wrong

| Complaint | Why the product is right |
|---|---|
| Run 1, P85: 18 late notices had `onward` | The manual now says so for `LAG`, `INCREASE` and `SESSION`. The judge at cc86074e passes P85 on the same history |
| Run 2, P10, P27, P85 and P123: a reused name's lines came behind `progress` | Its cursor rests after `ends_at`. With that rule the record passes |
| Runs 2 and 3, P104: a reported count differed from the keys raised at the window's end | By measured time, a count is now as of its stamp. For such alarms only their state was then checked, and not the count |
| Run 3, P14: three windows joined a later table | Stated progress had yet to pass their ends by the delay. With that rule the record passes |
