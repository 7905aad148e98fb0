# Promise checks for 0.3.0

Each section is one check of one commit against [the list of promises](../promises/PROMISES.md).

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
