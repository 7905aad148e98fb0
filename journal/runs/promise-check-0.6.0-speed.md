# A promise check of 0.6.0: the last work on speed, sinks of many alarms, and tables that change

A model that wrote none of the code after ce1e44bf read the changes as they landed, and tried them on real processes. Its cores had three to six times as much work as they could do, so it judged answers and not delays.
Warm-up was off. A **forced** build has only its thresholds lowered, so that three to six nodes race, shadow, relay and reduce, as in [the check before](promise-check-0.6.0-routing.md).

## Found

| Fault | Seen at | How | Outcome |
|---|---|---|---|
| A `SESSION`, `LAG` or `INCREASE` with a range in its filter stopped every node that folded it, once the sweep took it | e9d2b9cf. It is as old as the sweep | Random SQL on three nodes, seed 680508, and then in `run`, seed 680413 | Fixed in 61488384 |
| A sink of many alarms sent Alertmanager nothing for over 45 s, for sound alarms too, after some alarms' results were purged or had expired while it was paused | a3b7b681 | 13 of 16 copies of one scene | Fixed in e9d2b9cf. All 16 then passed |
| In a roll, a new node dropped every request that a 0.5.0 node passed on to it, since a record inside that message had gained a component | ec5ef8ce | 292 warnings in the logs of `promises roll`, none of whose checks looks for them | Fixed in 206609cd |
| Rows that a starting node had held for 1.46 s were late, with a notice and no mark | e9d2b9cf | `promises local --secure`, seed 680203 | [The checker had the old rule](../bugs/marks-in-the-secure-promise-run.md): that node no longer served the producer. The changed check was read against promise 9, and agrees with it. The seed was not run again |
| The drill `postgres_reads` cancelled a read that had already ended | a05c6e16 | Drills, seed 680701 | The drill's read is now heavier |
| A lone node's subscription stood inside a window for 1.3 s, after a power cut and with syncs of 250 ms | a05c6e16 | `simulator/run 3680015` | Not traced. It looks like [N10](../bugs/n10-slow-link-stalls-a-window.md) with a slow disk for the link |
| Widening a sink's pattern drops what it had yet to send, with no notice | a3b7b681 | A scene | It stays, and the manual says so |
| A subscription from 0 gets no `ends_at` for an earlier alarm of its name, if their watermark follows the data and there has been none | 0.5.0 and a3b7b681 | A sink's lines against a subscriber's | It stays. That alarm had no result |

The sweep's crash hid from twelve runs of 400 to 700 queries, and from all of the check before. It needs a stream on measured time, a query that sorts its records, and enough other rules for a sweep, which here was over a thousand.
The roll's fault passed every check of answers, since each dropped request was sent again. Reading the nodes' logs found it.

## The runs

| Check | Commit, and seed | Nodes and faults | Result |
|---|---|---|---|
| The contract's check against SQLite | a05c6e16, 680101 to 680103. 866fd271, 680104. 8c5e76f5, 680105 | 3 or 5, with three to five kinds of fault | Kept |
| The same, after the fix of the sweep | a643d35d, 680106 to 680108. 605cb0ab, 680109 and 680110 | 3. A kill of one and of all, a pause, and a lost and an old disk | Kept |
| `promises local` | a05c6e16, 680202. a643d35d, 680204 | 3. A pause, a kill and a damaged disk; a kill of all, a stall and a lost disk | Kept |
| The same | a05c6e16, 680201 | 3. Kills, a drain, a cut-off and a lost disk | **`everything_finishes` failed**: an `ingest` that is killed ever later never finished. The load average was 90. Not traced. All else was kept |
| The same, with TLS | e9d2b9cf, 680203 | 3. A stall, an old disk and a kill | **One window had no mark**, see above. All else was kept |
| `promises/outside` | a05c6e16, 680301 | 3. Overlapping kills | **P26 and P85 failed** for one dropped reader, whose last `late` notices came after its `ends_at`. That is the known W61. All else was kept |
| The same | a05c6e16 forced, 680302. 866fd271, 680303 | 5, with stolen time and kills. 3, with cut links | Kept |
| Ten drills: backups, lost disks, backfills, replays and clients | a05c6e16, 680701 | | Kept, but for `postgres_reads` |
| The simulator | a05c6e16: 15 each from 2680001, 3680001 and 5680001, and 12 from 4680001. 2707059e: 15 each from 2680101 and 6680001 | | 86 of 87 pass |
| The scripts of B1 to B12 and B14 to B16 that need no broker | a05c6e16 | | 19 pass. B12's needs `--as-of last-deletion`. One of B8's fails in its set-up, and is known to be wrong. Those of Kafka and MQTT were not run |
| The Java client, with heavy and surging producers | Forced: a05c6e16, 680601. 1874b72a, 680602. 605cb0ab, 680603 | 5 or 6. Kills, pauses and stutters | Each row is in the log once and in order, and three subscriptions equal the log |
| The Python client, killed again and again with a cursor file, while names are dropped, replaced and backfilled | 866fd271, 680901 | 3. Pauses and a kill | All 822 windows and late notices, in order |
| 80 raw connections that overload small heaps: pipelined, chunked, compressed, cut short and sent again | a05c6e16, 680801. 1874b72a, 680802 | 3, the second with a kill | 15 million rows. Each 200 is in the log at its offset, no refusal is, and the windows equal the log |
| `bench storm --mix varied`, forced | a05c6e16, 681001 | 3, with a kill | 118,548 windows right. It failed on delay |
| 300,000 rows of history under an `INCREASE`, as one request, a file and five pieces | e9d2b9cf | 1 | All taken, and right |
| `promises roll`, 200,000 records a second and 10,000 queries | ec5ef8ce, 76898 | 3 | 1,282,894 windows right. **`no_long_stall` failed**, at 65 s. It was 12 s late before the first restart, so the dropped requests are not the whole cause |
| The same after the fix, at 50,000 and 2,000 | 605cb0ab, 730418 | 3 | 264,011 windows right, and no message dropped. **`no_long_stall` failed**, at 48 s. The driver sent up to 47 s behind its own schedule, so this says little of the cluster's delay |

## SQL against 0.5.0

Random queries came in families that share a filter, a window or a fold, and differ in thresholds, rankings, percentiles, keys or sizes. Rows had NULLs and extreme numbers. The reference was 0.5.0's `run`.
From seed 680409 on, each of its queries got a filter of its own, so that it shared no state: 0.5.0 has [a fault of sharing](../bugs/shared-rollup-keys.md) itself.

| Check | Commits, and seeds | Result |
|---|---|---|
| `run`, line by line, with 400 to 2,500 queries | a05c6e16 to 8c5e76f5, 680401 to 680422 | The crash above. Otherwise the same, but for alarms on partial windows, as [B4](../bugs/b4-new-alarm-is-blind.md) meant |
| The same with sessions, `LAG` and counters among the swept | 61488384, 680416 and 680419 | 17 of 3,000 queries differ, 15 of them with `INCREASE`, whose rules have changed. Each gives the same lines among a few queries, which are not swept, as among all |
| A live cluster with faults, while queries and a table's rows come and go, against `run` over its log | 680506 forced, and 680507, at 1874b72a. 680510 at 8c5e76f5 | 239,160 windows equal. 7,296 on measured time lacked rows, and had a mark or a notice |
| The same through a roll from 0.5.0, with one node going back | 866fd271, 680504. a3b7b681, 680505 | 178,023 windows equal, and 720 short and told |
| The same, forced, with sessions and counters among 2,440 queries. The reference was a643d35d's `run` | 605cb0ab, 680511 | 143,489 windows equal. One differed in a tie of `MAX_BY`, where the cluster was right, since the reference had been given its rows in order of their stamps |

Seeds 680501 to 680503 and 680509 failed on two mistakes of the check. It wanted windows that a `DROP` does not give while a watermark is behind, and no `partial` on a window over partial inputs. It showed no other difference, though it printed only the first six of each run. A first try of 680511 was lost to a SIGHUP that reached a paused node, as the shell that had started it ended.

## The new features

| Check | Commit, and seed | Result |
|---|---|---|
| Ten kinds of alarm come, go, are backfilled and change labels under a webhook that fails and a real Alertmanager, through five kinds of fault | a3b7b681, 681103. With no fault, 681101. The check itself failed in 681102 | The webhook had each line once and in order, and Alertmanager just the raised keys with their labels |
| 4,000 alarms, through the leader's kill, Alertmanager's restart, new labels, mass drops and a restore | 1874b72a, 681201 | The same, after 15 to 33 s |
| 19 scenes of one sink: names that become queries, odd spellings, purges, shelves, `RAISED`, `APPLY` and bad labels | a3b7b681 | The stuck sink above. The others are right |
| A joined table is replaced and gains columns, while the command and nodes are killed | A build just before c7d34304, 681301, with 80,000 rows. ec5ef8ce, 681302, with 320,000 | No mixture in 5,600 ticks of readings. Every node's rows and two alarms' keys are right |
| 13 scenes of tables: rival and repeated replacements, a column that makes a name ambiguous, `export`, a lost disk and a restore | The same earlier build | As the manual says |

## The promises

| Promise | Verdict |
|---|---|
| Saved | Kept through kills and lost, old and damaged disks. No power was cut |
| Final | Kept |
| Seen | Kept |
| Refused, not dropped | Kept |
| Prompt | Not checked |
| Never silently stale | Kept on real processes. Broken in one simulated run, by 0.9 s |
| No amnesia | Kept |
| Contained | **Broken** by the sweep until 61488384. The soak was not run |
| Not our delay | Kept, by the contract's rule of which nodes serve |
| Told | Kept, with W61 |

## Not checked

More than six nodes, power cuts, clock steps, an hour's run and full windows. The warm-up. Kafka, MQTT and line protocol beyond what `promises local` sends. Patterns outside the simulator. Replacing a table on a small heap.
No simulator seed ran after 2707059e.
