# The promises, checked up to bff84b8c

A model that did not write the code recorded what clients sent and got while nodes failed under load. It checked the records against the 206 promises that were listed for 0.4.0.
Of those, 93 were kept, 1 was broken and 112 were not checked. "Kept" means in these runs, and does not outweigh a known issue. No run that was judged lost or doubled an acknowledged record, or gave a window that differed from the serial run.

## The runs

They had three nodes unless the table says otherwise. Up to four ran at once on four cores, so delay was not judged.

| Run | Commit | Load | Faults | Result |
|---|---|---|---|---|
| 1 | 82cfe267 | Four to six nodes in three racks, 857,000 records, split queries, 20 s of retention | Racks killed or cut off, adds, drains, partitions, full disks, kills of one and all nodes | No complaint |
| 2 | 82cfe267 | 549,000 records in waves, so queries split, rejoined and split again | Partitions, pauses and full disks | No complaint |
| 3 | 82cfe267 | TLS, 24,000 records, 112 tokens, 7,800 tries of revoked ones | Old, empty and full disks, kills, pauses, cuts and a renewed certificate | Only the checker's mistake |
| 4 | 82cfe267 | TLS, three priorities, floods of 70 million records in all | Kills, pauses, cuts and full disks | Only the checker's mistake |
| 5 | 82cfe267 | TLS, 92 million records, which filled the disks four times | While full: an emptied disk, a partition or a kill of all nodes, and then a shorter retention | Layers wait |
| 6 | 82cfe267 | 40,000 records | Most clocks stepped by 0.25 s to 3 days and back, beside kills, pauses and cuts | No complaint |
| 7 | 82cfe267 | 31,000 records | Steps of up to 8 s, and restarts of all nodes on the wrong time | No complaint |
| 8 | 82cfe267 | TLS, 26,000 records | Nine steps of all clocks and the producers', as after a suspend, beside pauses and cuts | Only the checker's mistake |
| 9 | 82cfe267 | 51,000 records | Most clocks 8 s fast for over 5 minutes, with pauses and cuts | No complaint |
| 10 | 82cfe267 | `python3 -m promises drills` | Its own | 27 kept, `demo` failed, and Kafka's was not exercised |
| 11 | 82cfe267 | `python3 -m promises limits`, on 2.5 GB heaps | None | 18 kept, and `number_of_queries` failed |
| 12 | 82cfe267 | `python3 -m promises local --secure --nodes 3 --seconds 150 --seed 31`, on 700 MB heaps | A kill of all nodes | 76 kept, 3 failed and 5 not exercised |
| 13 | 82cfe267 | The same again | Also a stall, a damaged disk, a refused drain and a node declared lost | Stopped, and not judged |
| 14 | bee962d3 | 146,000 records, 110 queries, 2.3 million checks | Kills and pauses of one and all nodes, a partition, and flapping and one-way cuts | P29 fails |
| 15 | bee962d3 | Five nodes, 1.1 million records, split queries | Partitions, pauses, kills of one and all nodes, and emptied disks | No complaint |
| 16 | bee962d3 | TLS, 24,000 records, 127 tokens | Steps of most clocks, kills, pauses and partitions | No complaint |
| 17 | bff84b8c | 120,000 records, 136 queries, 1.7 million checks | Kills of one, two and all nodes, a short pause, and full, flapping and one-way cuts | Only the checker's mistake |
| 18 | bff84b8c | Five nodes, 1.2 million records, split queries | Partitions, pauses, and kills of one and all nodes | No complaint |

## Broken

| Promise | What happened |
|---|---|
| P29 | In run 14, two readers were dropped while their input's results were not getting through. They ended in an `error`, without their last windows. The manual allows that, but the promise allows it only for a heavy query. A third query was dropped while behind, and ended likewise |

One more fault is against the manual, which says that results wait only when 3/16 of a disk's reserve is left. Queries and alarms over other queries wait as soon as records get `disk_full`.
So an acknowledged reading raises no alarm until there is room. `status` says so, and the late results are right. A script showed it again at bee962d3, on one node and on three.

## Kept

P1 to P24, P26 to P28, P30 to P39, P42 to P46, P51 to P59, P61, P64, P66 to P70, P72 to P77, P79, P81 to P87, P89, P96 to P98, P104, P105, P114 to P120, P123, P124, P143, P154, P191, P194, P201 and P204.

Many rest on runs 10 and 11 alone, and so on 82cfe267. Only run 12 checked P8 and P35. Some were checked in part:

| Promise | Checked |
|---|---|
| P7, P70 | The form of refusals, and their order. In run 4, light producers of high, normal and low priority got `overloaded` 0, 24 and 111 times. No run had a slow replica or a costly query as the only load |
| P143 | All but a lasting step of a minority |
| P191 | All but orders to alarms and dropped streams |
| P194 | The number of series, and their labels |
| P201 | HTTP, and the revoked first token on a node with an empty or old disk |

## Not checked

All the others. They include delay and scale, the causes of marks (P25), `Prefer: wait` (P152), connectors, sinks, the console, `apply` and upgrades. No run had a power cut, or more than six nodes.
Run 17 lost no disk, but had one `lost` notice, for a name that was dropped and created again. It was [traced later](../bugs/lost-notice-of-a-recreated-reader.md), and is true.

## Failures of the project's own checks

| Failure | Trace |
|---|---|
| Run 10, `demo`: a healthy run had marks | Three other clusters had the same cores, which is a known issue. No window was wrong. On idle cores it passed |
| Run 11: a subscription to 199,000 queries got "this node is slow" | The leader had just called that node slow, on shared cores. The error is documented and retryable, and the check does not retry. Beside one light load it passed |
| Run 12: it gave up on a body of points, a file and a heavy query's results | Each node had 0.4 cores, and ticks often stopped for 1 to 2 s. The body's tries timed out or were refused for two minutes. Its five rows are in each node's log once. The other two were not traced further |
| Run 12: 65 `lost` lines had no cause | Those printed begin 2 s after an election, and the query's last begins 15 s later. That fits the wait for producers that fall silent after a stall, which this check does not know. It was not proved |
| Run 13: the node that was taken back was not ready after 6 minutes | `status` said that replicas of heavy queries waited for memory. The cluster was ready within 40 s of the load's end. It was not tried on larger heaps |

## Where a checker was wrong

| Complaint | Why the product is right |
|---|---|
| Run 3, P57: a node that had just restarted gave a revoked token 403, and not 401 | That is a refusal too. Only 5 of the 15 complaints were kept. With that rule, 32,000 tries in runs 4, 5, 8 and 16 passed |
| Run 4, P56: a `DROP` of another's query got 409 | The query had a reader, and nothing was dropped |
| Run 5, P37: not ready on full disks | One node had no room for two batches, and said so. It was ready once there was room |
| Run 8, P24: 24 windows were too long | The checker's own clock had stepped. Without the steps, the longest took 990 ms |
| Run 17, P18: two marked windows of `INCREASE` differed | A reading stamped at a window's very end came after that window had closed. The manual puts it in the step that ends there, so it is late. It is one of the 121 rows that its notice counts |
