# The promises, checked up to a0d91ed3

A model that did not write the code recorded what clients sent and got while nodes failed under load. It checked the records against the 206 promises that were listed for 0.4.0.
Of those, 60 were kept, 1 was broken and 145 were not checked. "Kept" means in these runs, and does not outweigh a known issue. No run lost or doubled an acknowledged record, or gave a window that differed from the serial run.

## The runs

Each had up to three minutes of faults, and all but run 5 had three nodes. Several ran at once on three cores, so delay was not judged. The machine was short of memory, and stood still for 42 to 140 s in runs 2 to 5.

| Run | Commit | Load | Faults | Result |
|---|---|---|---|---|
| 1 | c5c3ed19 | TLS, tokens, 21,000 records | SIGTERM, kills, a pause, a cut, a full disk, all clocks an hour back | No complaint |
| 2 | d3e0bc0d | 198,000 records, large windows, sinks to failing receivers, sources' losses | Kills of one and all nodes, an emptied disk, a cut, wrong clocks | The last reading timed out |
| 3 | d3e0bc0d | The same with no losses, and 900 subscribers | SIGTERM six times | N20, and a wait timed out |
| 4 | e7e176a7 | 117,000 records, 100 queries | A pause and a cut | No complaint |
| 5 | e7e176a7 | Four nodes, 112,000 records, split queries | A drain, a pause, a wrong clock | No acks during the pause |
| 6 | e7e176a7 | As run 2, 320,000 records | SIGTERM and pauses of one and all nodes, full disks, cuts, wrong clocks | No complaint |
| 7 | e7e176a7 | `promises/outside` | SIGTERM, pauses, a kill, an emptied disk | No complaint |
| 8 | a0d91ed3 | As run 2, 274,000 records | SIGTERM, kills of one and all nodes, a pause, a cut, full disks, wrong clocks | No complaint |
| 9 | a0d91ed3 | As run 1, 15,000 records | SIGTERM, pauses, a one-way cut, full disks, wrong clocks | No complaint |
| 10 | a0d91ed3 | `promises/outside`, 357,000 records | SIGTERM, pauses, old disks, kills of all nodes | No complaint |

## Broken

Scripts with no fault showed these at c5c3ed19, and 10b062d1 answered both.

| Promise | What happened | At a0d91ed3 |
|---|---|---|
| P41 | Once a table's source had reported 250 losses, each subscription to 20,000 queries held up another stream for 1.4 to 4.3 s, and marked its windows | Still broken, but less. It is 0.25 to 0.6 s if the losses overlap, and otherwise 0.5 to 0.7 s, or up to 2.3 s on busy cores. Windows are still marked. With no losses it is under 0.2 s, with no marks |
| P101 | `DROP TABLE` took away the notice of that table's loss, so a paused sink later got a wrong result with no warning | Kept |

## Kept

At a0d91ed3: P1 to P12, P14 to P29, P32 to P34, P36 to P39, P42, P43, P46, P51, P56 to P59, P62, P74, P85, P86, P89, P101, P125, P137, P143, P162, P187, P191, P194, P201, P204 and P205. At e7e176a7 only: P13.

| Checked in part | Only |
|---|---|
| P7 | The form of refusals |
| P125 | Each result and notice once, for a receiver that skips the keys it has seen |
| P143 | Short steps |
| P162 | The notice after a source's loss |
| P187 | That the node exits within 7.5 s, and nothing is lost |
| P191 | `DROP` and `PURGE` |
| P194 | The number of series, and their labels |
| P201, P205 | HTTP, and no restore |

## Not checked

All the others. They include delay and scale, connectors, Alertmanager, backups, the console, `apply` and upgrades. No run had a power cut.

## Complaints that were put down to the machine

| Complaint | Trace |
|---|---|
| Runs 2 and 3: the last reading, and the wait for sinks, timed out | Both clusters had no ticks for the same 42 s. Run 2's last window was therefore not judged |
| Run 3: an old post came again during a later one, with its old key and body | The machine had just stalled, and a node was called slow. That fits N20, but was not proved |
| Run 5: no acks while one node was paused | Run 4's cluster had stalls of 2 to 15 s at about the same times. It was not repeated |
