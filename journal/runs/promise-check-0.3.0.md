# Promise checks for 0.3.0

Each section is one check of one commit against [the list of promises](../../promises/PROMISES.md).

## The method

The check is an independent program, `check.py`, which is not in this repository and shares no code with the product or with `promises/`. It starts
each node as its own process, records what clients send and get while nodes fail under load, and then judges that record against a serial run.

```sh
check.py LAUNCHER PORT NODES SEED 120 all    # 120 s of load, with faults drawn from all but the long ones
```

It offers 30,000 records a second to about 2,000 queries, with joins, alarms, layers, heavy queries and changes of definitions. Nodes have heaps of
1,500 MiB and no warm-up. Faults are kills, restarts, pauses and wiped, old or damaged disks, alone or overlapping. It does not cut networks or power,
step clocks, fill disks, change members or use tokens, and it judges delay only in a run with no faults.

**Kept** means that no case in these runs broke the promise. It does not clear a promise of bugs that need other input.

## The opening check: 0.2.0, commit 42a184b8

Of P1 to P67, 38 were kept, 3 were violated and 26 were not exercised. No acknowledged record was lost or doubled, no window differed from the serial
run, and no node exited. Each violation matches a bug that an independent review had already found.

The three runs went side by side, once each, on separate cores of one AMD EPYC machine with OpenJDK 17. Builds could run on the same cores.

| | 3 nodes | 5 nodes | 9 nodes |
|---|---|---|---|
| Seed | 730103 | 730105 | 730109 |
| Cores, shared with the clients | 6 | 8 | 10 |
| The watermarks' delay, ms | 2,000 | 1,000 | 2,000 |
| Records | 3,451,992 | 3,284,703 | 3,119,885 |
| Result lines | 677,221 | 600,350 | 540,393 |
| Longest recovery, s | 14.8 | 22.0 | 25.2 |

| Nodes | Faults, in order |
|---|---|
| 3 | `leader-restart`, `fork-rot`, `two`, `cut-off`, `chaos-empty`, `flap`, `leader-chaos` |
| 5 | `stutter`, `empty`, `fork-rot`, `all-corrupt`, `leader-stutter`, `leader-old`, `rot`, `leader-chain`, `fork-pause`, `leader-pause` |
| 9 | `leader-kill`, `cut-off`, `leader-pause`, `old`, `leader-old`, `kill-all`, `two`, `rot`, `leader-corrupt`, `fork-stutter` |

`leader-` aims a fault at the leader, and `fork-` at a heavy query's replicas. `rot` damages a running node's files. `all-corrupt` kills every node and
damages one disk. `cut-off` pauses all nodes but one. `two`, `chain` and `chaos` are overlapping faults.

### Violations

They are matched to bugs by their symptoms.

| Promise | Bug | Runs | What clients saw |
|---|---|---|---|
| P15 | W1: a stall is cut out of an alarm's hold on measured time | All three | 274, 72 and 164 changes were missing or extra, all across a stall. On 3 nodes, a raise that was due 301 ms after its `since` came 4,428 ms after it |
| P23 | W2: the cluster's own delay raises false alarms, unmarked | 5 and 9 nodes | After every node was killed, producers got no answer or 429, and alarms on a low `COUNT(*)` were raised with no `gap`, 4 times in each run |
| P28 | W11: a node that is behind leaves subscribers in silence | 3 nodes | Once, a voter that had been restarted 2.5 s before sent a subscriber nothing for 2,248 ms |

### Verdicts

The figures count the cases that were judged.

| Promise | Verdict | 3 nodes | 5 nodes | 9 nodes |
|---|---|---|---|---|
| P1 | kept | 36,932 | 34,801 | 33,267 |
| P2 | kept | 21,755 | 20,513 | 19,705 |
| P3 | kept | 132 | 109 | 103 |
| P4 | kept | 56,824 | 53,645 | 51,346 |
| P5 | kept | 19,751 | 19,041 | 18,082 |
| P6 | kept | 21,203 | 20,302 | 19,298 |
| P7 | kept | 57 | 2,775 | 2,006 |
| P8 | kept | 6 | 6 | 6 |
| P9 | kept | 270,585 | 227,761 | 203,194 |
| P10 | kept | 677,222 | 600,350 | 540,393 |
| P11 | kept | 201,387 | 165,594 | 153,178 |
| P12 | kept | 200,164 | 163,837 | 151,827 |
| P13 | kept | 1,313 | 1,452 | 1,225 |
| P14 | kept | 24,802 | 19,832 | 17,338 |
| P15 | **violated**, W1 | 85,361, violated | 83,386, violated | 76,287, violated |
| P16 | kept | 420 | 418 | 444 |
| P17 | kept | 369 | 369 | 367 |
| P18 | kept | 2,736 | 2,386 | 2,260 |
| P19 | kept | 556 | 783 | 854 |
| P20 | kept | 227 | 249 | 259 |
| P21 | kept | 105,686 | 100,384 | 97,650 |
| P22 | kept | 15,682 | 14,726 | 14,072 |
| P23 | **violated**, W2 | 5,813 | 10, violated | 8,797, violated |
| P25 | kept | 41,211 | 16,129 | 18,772 |
| P26 | kept | 5,972 | 5,921 | 5,813 |
| P27 | kept | 45,919 | 49,022 | 46,465 |
| P28 | **violated**, W11 | 7,150, violated | 12,530 | 11,729 |
| P29 | kept | 384 | 417 | 378 |
| P31 | kept | 41 | 36 | 44 |
| P32 | kept | 176 | 190 | 168 |
| P33 | kept | 142 | 154 | 143 |
| P34 | kept | 1,502 | 1,570 | 1,584 |
| P35 | kept | 16 | 17 | 18 |
| P36 | kept | 6 | 16 | 16 |
| P37 | kept | 130 | 207 | 273 |
| P38 | kept | 1,981 | 1,882 | 1,855 |
| P39 | kept | 3 | 5 | 9 |
| P42 | kept | 2,092 | 2,102 | 2,098 |
| P43 | kept | 144 | 159 | 143 |
| P51 | kept | 28,086 | 24,537 | 22,988 |
| P62 | kept | 12,081 | 13,041 | 12,129 |

**Not exercised:** P24, P30, P40, P41, P44, P45, P46, P47, P48, P49, P50, P52, P53, P54, P55, P56,
P57, P58, P59, P60, P61, P63, P64, P65, P66, P67. The program has no verdict for P68 to P83, so those count as not exercised too.

P48 was measured but not judged. In the first 5 s, light queries had a p99 of 593, 700 and 1,140 ms, on nodes with no warm-up that shared their cores with
the clients. Bug D2 is that a cluster says it is ready before it can hold 300 ms.

## The check midway: commits 070dbdb3 and ae6ddecf

All runs shared six cores with each other and with builds, on a machine whose load was often twice its cores. So short delays prove little. From here
on, `check.py` is the copy whose diff is in [the entry on W2](../bugs/w2-own-delay-unmarked.md). `local` ran for 90 s on three nodes with heaps of 1,500 MiB.

| Commit | Run | Seed | Outcome |
|---|---|---|---|
| 070dbdb3 | `check.py`, 3 nodes | 810103 | P28 violated. Its judge hung as it ended its workers, and gave its verdict once the last was killed |
| 070dbdb3 | `check.py`, 5 nodes | 810105 | P28 violated |
| 070dbdb3 | `check.py`, 9 nodes | 810109 | No violation |
| 070dbdb3 | `local` | 8111 | P22, P23 and P35 violated, and three more checks failed |
| 070dbdb3 | `local --secure` | 8112 | One subscription's `progress` came in bunches, a few times a second, probably since its reader was starved |
| 070dbdb3 | `limits` | | No violation |
| 070dbdb3 | `upgrade` from 0.2.0, `stop` and `kill` | | Records, windows and repeats were kept. Both runs failed to compile the Java example, since they were given a checkout and not an unpacked release |
| ae6ddecf | `upgrade` from 0.1.0, `kill` | | P65 violated. Ended by hand after 8 minutes. The same upgrade to 0.2.0 passed |
| ae6ddecf | `local --kafka` | 8113 | No violation |
| ae6ddecf | `power-cuts.py`, 3 nodes, 60 s | 8114 | Seven cuts lost nothing. The original judge's P25 failed, as [below](#the-two-judges) |
| ae6ddecf | `partitions.py`, 3 nodes | | No violation |

| Promise | What clients saw | Since then |
|---|---|---|
| P65 | After an upgrade from 0.1.0, no heavy query gave a window again. Its heavy lanes waited for a reach that only a fork could raise, and kept every fork's turn | Fixed in 4b8d0a7f |
| P35 | A node that was behind read the log without a column whose `ALTER STREAM` had been acknowledged | Fixed in 2745412d |
| P22, P23 | While a node restarted on an empty disk, the hold lapsed for 300 ms though requests still waited in that node. 19 rows that were sent on time were late, in unmarked windows. Two windows on `accepted_at` lacked their mark too | **Open.** Seen once |
| P28 | A node that had restarted 7 to 22 s before sent a subscriber nothing for 2.0 to 3.7 s, four times in all | Not looked into. It may be only the starved cores |

| Check that failed with seed 8111 | Why | Since then |
|---|---|---|
| `handovers_come_when_due` | It did not know that a handover is now backdated into an outage | Made exact in b88ff2d3 |
| `only_gaps_mark_windows` | If one life of a name is on measured time, it allows no life of that name a mark for a delay | **Open** |
| `every_gap_marks_its_windows` | 13 windows over two elections of about 220 ms had no mark. It probably takes a later delay's mark as proof of a gap there | **Open**, and the cause is not confirmed |

`check.py` kept the other 37 promises that it exercises, and `limits` kept P52 and P53.

### The two judges

The original judge and the copy both judged the history of seed 810103. They differ in two places. The original calls 31 `lost` lines a violation of P25,
since it takes the alarm `a_held` to be on `accepted_at`. The copy judges two more cases of P23, in which it demands such lines. `power-cuts.py` uses the
original, so it prints that violation of P25 too. Its history of seed 8216 keeps P25, and all else, under the copy.

## The check after the last fixes: commit f50e4ecc

**Five promises were violated: P39, P40, P41, P43 and P63.** P22 and P23 held in these runs, but what broke them midway has no fix. Another 46 were
kept, some only in part, and 30 were not exercised. No acknowledged record was lost or doubled, and no window differed from the serial run.

The runs went side by side, once each, on three to five cores each of a busy machine.

| Run | Seed | Faults, in order | Outcome |
|---|---|---|---|
| `check.py`, 3 nodes | 820103 | `leader-rot`, `two`, `stutter`, `old`, `chaos-empty`, `chaos` | No violation in 488,170 lines |
| `check.py`, 5 nodes | 820105 | `leader-corrupt`, `leader-kill`, `old`, `chaos-empty`, `corrupt`, `all-old`, `leader-pause` | No violation in 555,663 lines |
| `check.py`, 9 nodes | 820109 | `leader-old`, `chaos`, `pause-all`, `chain`, `fork-pause`, `leader-chain`, `stutter`, `fork-two` | No violation in 600,288 lines |
| `local` | 8211 | `empty-disk`, `stall`, `corrupt`, `declare-lost` | No violation |
| `local --secure` | 8212 | `declare-lost`, `old-disk` | No violation |
| `local --kafka` | 8213 | `kill-all`, `empty-disk`, `pause`, `kill` | **P63 violated** |
| `local --faults`, aimed at the open P22 | 8215 | `cut-off`, `pause`, `empty-disk`, `kill` | No violation |
| `upgrade` from 0.1.0 and from 0.2.0 | | `stop` and `kill` for each | No violation in the four |
| `limits` | | | No violation |
| `partitions.py`, 3 nodes, with `tools` | | `leader`, `follower-deaf`, `leader-pair`, `bridge`, `empty-while-cut`, `flap`, 10 s each | No violation |
| `power-cuts.py`, 3 nodes, 60 s and 50 s | 8214, 8216 | Six cuts each | Nothing lost or changed. The second was run to keep a history for [the copy of the judge](#the-two-judges) |
| `soak`, 360 s, heaps of 1 GiB | 4711 | | **P39, P40, P41 and P43 violated** |

**Not run here:** the bug scripts, the older fault scripts, simulator seeds, the storm, a soak of full length, `upgrade --ending crash-loop`, the long faults,
the other partitions, and partitions or power cuts on five nodes.

### Violations

| Promise | What clients saw |
|---|---|
| P39, P40 | After about 5 minutes of the soak, all three nodes ran out of heap together. Two did so again 40 s after their restart. It was in the episode `long_text_4711_0_30`, with 21 queries over values of 15 MiB, just as its dropped queries were given up. The cause was not found |
| P41 | Before that, the bystander's results were up to 2.9 s late, most beside 6,000 subscribers that never read. In the crash they were 35 s late |
| P43 | A `DROP` that was sent during the crash took 21 s, where the soak allows 10 |
| P63 | `kafka out`, which is killed every few seconds, came to exit with 1 at every start: "has a row at offset 2228 that the cursors do not count". That was true. The broker's log has a committed transaction with that row, and nothing of it in the cursors' topic. Nothing was repeated, but the export could not go on. Whether the connector, Kafka's client or the broker is at fault was not found |

The soak ended with two nodes dead. So 36 requests got no answer, the end of four queries was not seen, and 47 acknowledged records could not be read back.
A copy of its folders, started with heaps of 3 GiB, gave all 47 on every node.

### Verdicts

The figures count the cases that `check.py` judged. It found no violation in any of them.

| Promise | Verdict | 3 nodes | 5 nodes | 9 nodes |
|---|---|---|---|---|
| P1 | kept, through power cuts too | 27,109 | 31,805 | 36,953 |
| P2 | kept | 16,032 | 18,736 | 21,905 |
| P3 | kept | 88 | 120 | 142 |
| P4 | kept | 41,840 | 49,027 | 56,875 |
| P5 | kept | 14,359 | 16,793 | 19,390 |
| P6 | kept | 15,485 | 18,098 | 20,824 |
| P7 | kept | 2,156 | 2,898 | 266 |
| P8 | kept | 6 | 6 | 6 |
| P9 | kept | 195,228 | 223,256 | 239,942 |
| P10 | kept | 493,233 | 561,182 | 601,086 |
| P11 | kept | 151,444 | 165,509 | 182,074 |
| P12 | kept | 150,414 | 164,308 | 180,334 |
| P13 | kept | 1,081 | 1,254 | 1,292 |
| P14 | kept | 15,636 | 14,976 | 22,533 |
| P15 | kept | 61,630 | 69,782 | 78,335 |
| P16 | kept | 294 | 304 | 394 |
| P17 | kept | 318 | 337 | 356 |
| P18 | kept | 2,604 | 3,220 | 3,436 |
| P19 | kept | 499 | 554 | 755 |
| P20 | kept | 153 | 172 | 203 |
| P21 | kept | 77,070 | 89,991 | 104,709 |
| P22 | kept here, but **violated** midway and not fixed | 11,491 | 13,562 | 15,629 |
| P23 | kept here, but **violated** midway and not fixed | 6,103 | 194 | 4,718 |
| P25 | kept | 104,677 | 137,939 | 122,093 |
| P26 | kept | 28,432 | 29,339 | 9,386 |
| P27 | kept | 51,053 | 62,438 | 51,415 |
| P28 | kept | 5,755 | 12,190 | 12,368 |
| P29 | kept | 299 | 290 | 350 |
| P31 | kept | 32 | 32 | 43 |
| P32 | kept | 135 | 144 | 168 |
| P33 | kept | 110 | 105 | 125 |
| P34 | kept | 1,109 | 2,115 | 1,798 |
| P35 | kept | 12 | 14 | 19 |
| P36 | kept, through real partitions too | 6 | 10 | 8 |
| P37 | kept | 254 | 218 | 146 |
| P38 | kept | 1,534 | 1,678 | 1,914 |
| P39 | **violated** in the soak | 3 | 5 | 9 |
| P40 | **violated** in the soak |  |  |  |
| P41 | **violated** in the soak |  |  |  |
| P42 | kept while the cluster ran | 2,083 | 2,089 | 2,093 |
| P43 | **violated** in the soak, as the nodes crashed | 108 | 108 | 132 |
| P44 | kept by `local`, for a node that is declared lost |  |  |  |
| P51 | kept | 27,263 | 22,175 | 26,068 |
| P52 | kept by `limits` |  |  |  |
| P53 | kept by `limits` |  |  |  |
| P56 | kept by `local --secure`, for roles |  |  |  |
| P57 | kept by `local --secure` |  |  |  |
| P59 | kept by `local --secure`, for the audit record |  |  |  |
| P60 | kept by `local` and `partitions.py` |  |  |  |
| P62 | kept | 8,808 | 9,522 | 10,716 |
| P63 | **violated** in `local --kafka` |  |  |  |
| P65 | kept by `upgrade`, for opening older folders |  |  |  |
| P71 | kept by `local`, for the 410 |  |  |  |

**Not exercised:** P24, P30, P45, P46, P47, P48, P49, P50, P54, P55, P58, P61, P64, P66, P67, P68, P69, P70, P72, P73, P74, P75, P76, P77, P78, P79,
P80, P81, P82, P83.

P48 was measured but not judged. In the first 5 s, light queries had a p99 of 1,303, 1,319 and 1,147 ms, on busy cores and nodes with no warm-up.
"Kept" does not clear a promise of the README's known issues, which need other input.
