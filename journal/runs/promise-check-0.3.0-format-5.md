# A promise check of 0.3.0 with data format 5

A model that wrote none of the code checked two commits against [the list of promises](../../promises/PROMISES.md): 918c1a40, and then the last product commit, ac88ac22.
**No acknowledged record was lost or doubled, and no result differed from the serial run over the log. But windows were short with no mark, and alarms were raised on them** (W21, W22).
On ac88ac22 a subscriber also missed `lost` lines, which is a new bug. **Kept** means that no case in these runs broke the promise. It does not clear a promise of the README's known issues.

Each node was a process, on a 32-core machine with OpenJDK 17. Each run had one to seven cores, which other runs shared, at a load of 45 to 145. So a delay proves little.
The tools are [those of the last check](promise-check-0.3.0-format-4.md#the-runs), and the scripts with which independent testers had shown their finds. Only `promises` is in this repository.

## The runs

| Run | 918c1a40, seeds from 7731100 | ac88ac22, seeds from 8842200 |
|---|---|---|
| `check.py` on 3, 5 and 9 nodes | 3 nodes: P25, and a complaint of P10. The others passed | 5 nodes: P25 and P26. The others passed |
| `promises local`: plain, `--secure`, `--kafka` | Each complained of an alarm's marks, wrongly | Passed |
| `promises drills`, all | Passed | Passed |
| `promises soak --seconds 90` | Passed | P41: a bystander was up to 3.2 s late |
| `promises limits` | P53: 503 for 32 MiB of SQL, and for a subscription to 199,000 queries | Passed |
| `promises upgrade`, from a killed 0.2.0 | Every record and window was right. The old Java example did not compile, since that checkout has no `lib/` | The same. A first try was cut off at 130 s |
| `partitions.py` on 3 and 5 nodes | 3 nodes: 15 `lost` lines with "no cause" | 5 nodes: one such line |
| `power-cuts.py` | Nothing lost. P25, and a complaint of P10 | Nothing lost. P25 |
| `twin.py` with four kinds of input, and `ddl.py` | Passed, but `days` gave no verdict | The same, with the watermark 19 hours behind |
| The storm at 200,000 records a second | Did not finish | P48: a p99 of 427 ms in the warm-up, and 220 ms in the worst 5 s after it. All 920,204 windows were right |
| The testers' scripts | 33 of 43 passed | 43 of 47 passed. W22, L24 and C30 (2 of 10 partitions) showed, and one could not be set up |

After the fix 9b0691d9, seeds 8842206 and 8842214 were run again on a567a147. **One `lost` line was still missed,** between two marked windows just after a resume, where nine had been. P25 was as before.

No simulator seeds were run, nor the scripts of the first list of known bugs. Of the other known issues, E4 and W9 were tried, on ac88ac22.

## What was violated

| Promise | What clients saw | On ac88ac22 |
|---|---|---|
| P22, P23 | After a stall of 8 s, `kafka in` caught up slowly on starved cores, and 36 windows counted 80 rows of 40,000 with no mark. A gateway that gained nothing for 10 s left 24 short windows and a false raise, with no mark | **Open**, as W21. The gateway left 19. The Kafka case could not be set up, since rows were late before the fault. It passed later on 18 cores |
| P22, P23 | Two producers that send at five times the clock's pace, and a pause of one's node, left two short windows and a false raise, with no mark | **Open**, as W22. Tried only there |
| P10, P26 | All five nodes were killed and one was emptied, 20 s after another loss that could not be ruled out. In 9 queries on measured time, a subscriber who resumed never got a `lost` line that a later reading has. In the four that were read, it was for an empty window just past the cursor, and a marked window came next. No row differed | New, with seed 8842206. [One cause was then fixed](../bugs/l33-empty-windows-left-untold.md), but that seed **still misses one line** |
| P25 | An empty disk beside a restart loses nothing, yet every query gets `lost` lines. On measured time they last a minute longer, and on a stream of history to the end of the run | **Open.** It is the [cost of L9's fix](../bugs/l9-old-disk-beside-a-lost-one.md), and the manual describes it. The list allows a mark for a loss, and none happened |
| P25, P15 | Marks never ended after a pause beside steady stragglers, or after a crash that followed a restart. After a possible loss, a new query on history was marked and its alarm gave no change | Fixed: all three scripts pass |
| P36 | With two of five nodes cut off link by link, the majority stood still in 6 of 10 partitions. In racks of 3, 1 and 1, one node down and one restarting stopped the cluster | **Open**, as C30 and L24 |
| P61 | `run` over a cluster's log made rows of one large request late | Fixed |
| P74 | Twice, on starved cores, a window before the fault had 40 of 100, and alarms on a low sum were raised with a mark. Probably replies were slow, which [holds nothing back](../../docs/alarms.md). A third run passed | Passed. That rule, and W31, are unchanged |
| P12, P75 | `INCREASE` gave 902 for 0, 900, 901, 902. A wrong stamp before a pause left 40 rows of 60 in a window. Neither was marked | **Open**, as E4 and W9 |

## Complaints that were not violations, or were not settled

No judge was changed to reach a verdict. `twin.py` was mended to read a lone node twice, where it had crashed.

| Check | Complaint | Finding |
|---|---|---|
| `local` | An alarm's timers were marked just before a listed hold | The check was wrong: P23 marks a stall from its start. All three histories pass the check of e5cec8b8 |
| `check.py` | "A lost line covers a window" | The line's `from` reached back over marked windows that had been delivered. Order and finality held, so P10 was kept, but the manual says that such a stretch has no results. It did not recur on ac88ac22, and L32 lists what is left |
| `check.py` | `lost` lines with no late row | A copy of the judge that sets aside the reach of each logged doubt, and streams of history, found no other fault of P10 or P25 in three histories. It still found the one of P26 |
| `partitions.py` | `lost` lines over 20 s after a hold that ran to its bound | **Not settled.** The manual marks "until the signs stop", with no bound, and faults went on. But before the line on ac88ac22, the producers once went 4.8 s with no wait of 0.5 s. [A later trace](../lost-lines-after-a-hold.md) found no fault |
| `twin.py`, `days` | The watermark stayed 8.5 hours behind the newest stamp | The same requests, with no fault, do the same on b0c2a939. Stamps that step unevenly are not believed at once. By the manual a pause should have released them, and that was **not traced** |

## Each promise

"The same" means that the second run gave the first one's verdict, or that the bug behind it is still listed as open.

| Promise | 918c1a40 | ac88ac22 | By, in the first run |
|---|---|---|---|
| P1 | kept | the same | `check.py`, `local`, both rigs |
| P2 | kept | the same | `check.py`, `local` |
| P3 | kept | the same | `check.py`, `local` |
| P4 | kept | the same | `check.py`, `local` |
| P5 | kept | the same | `check.py`, `local` |
| P6 | kept | the same | `check.py`, `local` |
| P7 | kept | the same | `check.py`, `local` |
| P8 | kept | the same | `check.py`, `local` |
| P9 | kept | the same | `check.py`, `local`, both rigs |
| P10 | kept, though `check.py` complained | **violated** | `check.py`, `local`, both rigs |
| P11 | kept | the same | `check.py`, `local`, `twin.py` |
| P12 | **violated**: E4 | the same | A script, on ac88ac22. `check.py` and `local` kept it |
| P13 | kept | the same | `check.py`, `local`, `twin.py` |
| P14 | kept | the same | `check.py`, `local` |
| P15 | **violated** | kept | A tester's script. `check.py` and `local` kept it |
| P16 | kept | the same | `check.py`, `local` |
| P17 | kept | the same | `check.py`, `local` |
| P18 | kept | the same | `check.py`, `local`, `twin.py`, `power-cuts.py` |
| P19 | kept | the same | `check.py`, `local` |
| P20 | kept | the same | `check.py`, `local` |
| P21 | kept | the same | `check.py`, `local` |
| P22 | **violated**: W21 | the same | Three scripts. `check.py` and `local` kept it |
| P23 | **violated**: W21 | the same | Two scripts. `check.py` and `local` kept it |
| P24 | kept | the same | `passing_clock_steps`, `lasting_clock_steps` |
| P25 | **violated** | the same | `check.py`, `power-cuts.py`, three testers' scripts |
| P26 | kept | **violated** | `check.py`, `local` |
| P27 | kept | the same | `check.py`, `local` |
| P28 | kept | the same | `check.py`, `local` |
| P29 | kept | the same | `check.py`, `local` |
| P30 | kept | the same | `deaf_subscribers` |
| P31 | kept | the same | `check.py`, `local` |
| P32 | kept | the same | `check.py`, `local` |
| P33 | kept | the same | `check.py`, `local` |
| P34 | kept | the same | `check.py`, `local`, `twin.py` |
| P35 | kept | the same | `check.py`, `local` |
| P36 | **violated**: C30, L24 | the same | Two testers' scripts. Kept for one node's faults |
| P37 | kept | the same | `check.py`, `local` |
| P38 | kept. K35 was not tried | the same | `check.py`, `local` |
| P39 | kept | the same | `check.py`, `soak` |
| P40 | kept for 90 s | the same | `soak` |
| P41 | kept in one soak, but D3 is open | **violated**: D3 | `soak` |
| P42 | kept | the same | `check.py`, `local` |
| P43 | kept | the same | `check.py`, `soak` |
| P44 | kept | the same | `local`, `lost_rack` |
| P45 | kept | the same | `two_lost_disks`, `backup` |
| P46 | kept | the same | `full_disks` |
| P47 | not exercised | kept at 200,000 records a second | The storm did not finish |
| P48 | not exercised | **violated**: D2 | The same |
| P49 | not exercised | the same |  |
| P50 | not exercised | the same |  |
| P51 | kept | the same | `check.py`, `local` |
| P52 | kept | the same | `limits` |
| P53 | **violated** | kept | `limits` |
| P54 | kept | the same | `open_nodes` |
| P55 | kept | the same | `secure_nodes` |
| P56 | kept for roles, revoking and the audit record | the same | `local --secure` |
| P57 | kept for roles, revoking and the audit record | the same | `local --secure` |
| P58 | kept | the same | `open_nodes`, `secure_nodes` |
| P59 | kept for roles, revoking and the audit record | the same | `local --secure` |
| P60 | kept | the same | `local`, `partitions.py` |
| P61 | **violated** | kept | A tester's script. `twin.py` and `one_answer_by_every_way` kept it |
| P62 | kept | the same | `check.py`, `local` |
| P63 | kept | the same | `local --kafka` |
| P64 | kept | the same | `rolling_restart` |
| P65 | kept for the folders of a killed 0.2.0. The refusals were not tried | the same | `upgrade` |
| P66 | kept for the probes and `status` | the same | `probes` |
| P67 | kept for the README, `demo` and `cluster stop` | the same | `first_alarm`, `demo`, `data_folders` |
| P68 | kept | the same | `lost_rack` |
| P69 | kept | the same | `slow_node`, `absent_node` |
| P70 | kept | the same | `turns_in_an_overload` |
| P71 | kept | the same | `local` |
| P72 | kept | the same | `lasting_clock_steps` |
| P73 | kept, but for a change of a zone's rules | the same | `calendars` |
| P74 | **violated** on a starved node | kept, but W31 is open | A tester's script. `alarms_in_an_outage` kept it |
| P75 | **violated**: W9 | the same | A script, on ac88ac22. `one_answer_by_every_way` kept it |
| P76 | kept | the same | `one_answer_by_every_way` |
| P77 | kept | the same | `java_producer` |
| P78 | kept for `kafka in` | the same | `changing_topic` |
| P79 | kept | the same | `postgres_reads` |
| P80 | not exercised | the same |  |
| P81 | kept | the same | `careful_runs` |
| P82 | kept | the same | `secure_nodes` |
| P83 | kept, but a rebuild was not tried | the same | `data_folders` |
| P84 | kept | the same | `counted_faults` |

## Before the fixes

Another model checked b0c2a939 on the same morning. It found 65 promises kept, 14 violated and 5 not exercised.

| Violated there | Cause | Now |
|---|---|---|
| P9, P10, P13 | A fork counted a batch twice after a restart | Its script passes |
| P2, P4 | A table's load that had been applied got 413 when it was sent again | Its script passes |
| P22, P23 | Marks ended before a backlog, a restarted node forgot its producers, a `FOR` alarm missed an event, and W2 | Those cases pass on ac88ac22, but W21 and W22 are of the same kind |
| P74 | An outage raised an alarm on a band | Its script passes, but for starved cores |
| P12, P36, P41, P47, P48, P53 | E4, the partition of two of five, and delays | See above |

## Checks that the fixes changed

These were read beside what they replaced, from b0c2a939 to ac88ac22. No bugs were planted. [The third review](../stricter-checks.md#a-third-review) covers the serial alarm.

| Change | Verdict | Why |
|---|---|---|
| The simulator's spans in doubt | **Looser** | They are read from the product's own ticks, and no check asks that a doubt has a cause. A product that doubted at every election would pass every seed. Only `LostEndTest` would catch it. Every record and window is still demanded |
| `Stacked`: `lost` lines | **Looser** | Once a run has any doubt, any `lost` line of any layer passes, even an earlier one |
| `Final`, `Seamless`: `lost` lines | **Looser** | A line of any length passes if it overlaps a doubt, and none is demanded. So neither can find the missed line above. `Final` also lets it stand for an alarm's own `lost` lines. Neither lets it skip a result with rows |
| `Marked` | As strict, but for alarms on windows | Queries and alarms on records must have the mark in a doubt. Alarms on windows only may |
| `Stacked` (1617cb37) | Looser, and follows the manual | A dropped reader may be given up only under `Final`'s grace. A mark passes if a doubt fell between the window's end and its delivery, so a late reading excuses more than a prompt one |
| `LostEndTest.oneRestoredFolder...` | A weaker promise, held strictly | It forbade `lost` lines, and now demands one for each outage and bounds both ends. It checks more rows. `oneFaultTellsOfNoLoss` keeps the old demand for single faults |
| `NamedLossTest` | A weaker promise, and a little looser | It still wants exact lines, but not where the two losses lie |
| `HeldUpRowsTest` | As strict | The bounds are the same. One case gained a request, since without it the node's producer may have moved there for good. `AbsentNodesTest` demands marks for that |
| `MergeTest` | Looser in time, and stricter in order | A slow clock may be waited for 35 s, not 15, as the changelog says. Slow replays must now stay in order |
| `promises`: the `backup` drill | Stricter about the loss, looser about the rest | It demands the loss's line, and no longer refuses other `lost` lines |
| `promises`: `_may_have_missed` | Looser than before, and narrow | Since 12e0ea22 the serial run must break a hold in that very line. Nothing demands the line |
| `promises`: timers' marks (4f0c173c) | Looser, and follows P23 | It needs a hold within 530 ms and a client that waited. Its use for a `FOR` hold's start has no forged case |
| `counters.py`, `SerialCounter` | Stricter | They doubt every step that they did, and more. They restate the product's rule |
| `FullHeapTest` (C16), `AbsentNodesTest` | Weaker claims, as [already recorded](checks-after-the-fixes.md#changed-tests) | The fork ends only on `accept-loss`, and a drained node must be stopped in order |
| `CreditTest`, `MetersTest`, `StallOnsetTest`, `SmallWrongValuesTest`, `PlacementControllerTest`, `BulkWorkTest`, `DiskRoomTest`, `CrowdTest`, `BacklogsTest` and the network's tests | As strict | The lines that went were marks of known bugs or set-up, or gave way to more cases |
