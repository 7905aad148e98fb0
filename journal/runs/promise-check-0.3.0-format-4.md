# A promise check of 0.3.0 with data format 4

## The check after the fixes

This checks commits c7b443d7 and 0374ae93, whose code differs only in `kafka in`. Its later change, e4608478, was not checked. **No acknowledged record was lost or doubled, no
result was wrong, and no node exited by itself.** Of 84 promises, 77 were kept, some only in part, 5 were violated and 2 were not exercised. All five are about delay or stalls.
No check was changed, and every run is listed. **Kept** does not clear a promise of the README's known issues.

Each node was a process, on a 32-core AMD EPYC with OpenJDK 17. The runs on c7b443d7 had one to seven cores each, which other work also used at a load of 50 to 115.
The others had 6 to 12 cores, at a load of 14 to 50. The tools are [those of the earlier check](#the-runs).

| Commit | Command | Seeds | Outcome |
|---|---|---|---|
| c7b443d7 | `check.py` with [the two diffs](../bugs/w2-own-delay-unmarked.md), `120 all`: 3 nodes, and light on 5 (with `snapshots`) and 9 | 821404 to 821406 | No violation in 5.9 million records |
| 0374ae93 | `check.py` unchanged, 3 nodes, `120 all` | 821430 | Complained of P25 |
| c7b443d7 | `python3 -m promises local --seconds 90`: plain, `--secure`, `--kafka` twice | 821407 to 821409, 8213 | Each failed `only_gaps_mark_windows`, and nothing else |
| 0374ae93 | The same with `--kafka`, and the drill `changing_topic` | 821432, 821431 | The same. The drill passed |
| c7b443d7 | `python3 -m promises drills` | 821400 to 821403, 821410 | No violation |
| c7b443d7 | `python3 -m promises upgrade RELEASE --ending kill`, from 0.2.0 (42a184b8) | | No violation |
| c7b443d7 | `partitions.py`, with seven faults on 3 nodes and six on 5 | | No violation |
| c7b443d7 | `power-cuts.py`, 3 nodes | 821414 | 7 cuts lost nothing |
| c7b443d7 | `twin.py`, four kinds of input, and `ddl.py` | 821415 to 821419 | Seed 821418 complained of P29 |
| Both | `python3 -m promises limits`, on 5 cores and then 8 | | P53 in both |
| Both | `python3 -m promises soak --seconds 90`, on 4 cores and then 8 | 821411 | P41 in both |
| Both | `./millrace bench storm --nodes 3 --rate 200000 --producers 200 --warmup 15 --seconds 20`, on 7 cores | 821422 | P47 in the first, and P48 in both. All 917,000 windows of each were right |
| 0374ae93 | `./millrace bench storm --scenario overload --nodes 3 --rate 600000 --producers 200 --warmup 30 --seconds 20` | 821434 | P48 and P49. All 1,337,413 windows were right |
| 0374ae93 | That scenario at its default rate, which is far past three one-core nodes | 821433 | The driver itself fell 55 s behind. No window was wrong. 20,940 never came, and a subscription was told that its results were past their retention of 120 s. Not looked into |

### What was violated

| Promise | What clients saw | Cause |
|---|---|---|
| P41 | The soak's bystander was up to 2.3 s late on four cores. On eight it was 5.1 s, beside requests of 20,000 and 100,000 statements | The product: the known issue D3 |
| P47 | A p99 of 338 ms at a load of about 50. The same seed gave 204 ms at a load of 14 | Starved cores |
| P48 | The first 15 s had a p99 of 738 ms, and 344 ms at the lower load. One-core nodes that were offered 120,000 records a second at once took few for 30 s, with a p99 of 15 s | The product: the known issue D2 |
| P49 | Those nodes then accepted 280,000 records a second of 600,000, with a p99 of 2.4 s | The product. [The manual](../../docs/overload.md#measurements) says that this scenario fails |
| P53 | A subscription to 199,000 queries ended in "no tick for 2 s", in both runs. In the second, 32 MiB of SQL also got 503 `outcome_unknown` | Probably the product, since eight cores did not help. Neither was traced |

### Complaints that were the checkers'

| Check | Complaint | Why it is not a violation |
|---|---|---|
| `only_gaps_mark_windows` | 53 marked windows in five runs had "no gap" | Since cac22acb a mark reaches back to a stall's start, but `Holds.may_have_stalled` wants the listed hold to overlap the window. Each ended at most 220 ms before a hold, while or just before a request waited over 0.5 s. **`local` fails in this way until the check is mended** |
| `check.py`, unchanged | 1,264 `lost` lines had no cause | It failed to read one stream's holds. Read from the kept folders, they had one of 23 s, which explains 1,261. The other 3 are an alarm's, which only the two diffs allow for. With those holds and the diffs, P25 is kept |
| `twin.py` | Two dropped queries lacked their last windows | It takes the watermark to be at the newest stamp. The same requests, with no fault, left it 22 and 69 hours behind at those points, and short of those windows. Stamps that step unevenly [are not believed at once](../../docs/time.md#wrong-clocks) |

### Each promise

| Promise | Verdict | By |
|---|---|---|
| P1 | kept | `check.py`, `local`, both rigs |
| P2 | kept | `check.py`, `local` |
| P3 | kept | `check.py`, `local` |
| P4 | kept | `check.py`, `local` |
| P5 | kept | `check.py`, `local` |
| P6 | kept | `check.py`, `local` |
| P7 | kept | `check.py`, `local` |
| P8 | kept | `check.py`, `local` |
| P9 | kept | `check.py`, `local`, both rigs |
| P10 | kept | `check.py`, `local`, both rigs |
| P11 | kept | `check.py`, `local`, `twin.py` |
| P12 | kept | `check.py`, `local` |
| P13 | kept | `check.py`, `local`, `twin.py` |
| P14 | kept | `check.py`, `local` |
| P15 | kept | `check.py`, `local` |
| P16 | kept | `check.py`, `local` |
| P17 | kept | `check.py`, `local` |
| P18 | kept | `check.py`, `local`, `twin.py`, `power-cuts.py` |
| P19 | kept | `check.py`, `local` |
| P20 | kept | `check.py`, `local` |
| P21 | kept | `check.py`, `local` |
| P22 | kept | `check.py`, `local` |
| P23 | kept | `check.py`, `local` |
| P24 | kept | `passing_clock_steps`, `lasting_clock_steps` |
| P25 | kept, though two checks complained | `check.py`, `local` |
| P26 | kept | `check.py`, `local` |
| P27 | kept | `check.py`, `local` |
| P28 | kept | `check.py`, `local` |
| P29 | kept, though `twin.py` complained | `check.py`, `local` |
| P30 | kept | `deaf_subscribers` |
| P31 | kept | `check.py`, `local` |
| P32 | kept | `check.py`, `local` |
| P33 | kept | `check.py`, `local` |
| P34 | kept | `check.py`, `local`, `twin.py` |
| P35 | kept | `check.py`, `local` |
| P36 | kept | `check.py`, `partitions.py` |
| P37 | kept | `check.py`, `local` |
| P38 | kept | `check.py`, `local` |
| P39 | kept | `check.py`, `soak` |
| P40 | kept for 90 s, twice | `soak` |
| P41 | **violated** | `soak` |
| P42 | kept | `check.py`, `local` |
| P43 | kept | `check.py`, `soak` |
| P44 | kept | `local`, `lost_rack` |
| P45 | kept | `two_lost_disks`, `backup` |
| P46 | kept | `full_disks` |
| P47 | **violated** on a busy machine, kept on a quiet one | The storm |
| P48 | **violated** | The storm |
| P49 | **violated** | The storm's `overload` |
| P50 | not exercised |  |
| P51 | kept | `check.py`, `local` |
| P52 | kept | `limits` |
| P53 | **violated** | `limits` |
| P54 | kept | `open_nodes` |
| P55 | kept | `secure_nodes` |
| P56 | kept for roles, revoking and the audit record | `local --secure` |
| P57 | kept for roles, revoking and the audit record | `local --secure` |
| P58 | kept | `open_nodes`, `secure_nodes` |
| P59 | kept for roles, revoking and the audit record | `local --secure` |
| P60 | kept | `local`, `partitions.py` |
| P61 | kept | `twin.py`, `one_answer_by_every_way` |
| P62 | kept | `check.py`, `local` |
| P63 | kept | `local --kafka` |
| P64 | kept | `rolling_restart` |
| P65 | kept for the folders of a killed 0.2.0. The refusals were not tried | `upgrade` |
| P66 | kept for the probes and `status` | `probes` |
| P67 | kept for the README, `demo` and `cluster stop` | `first_alarm`, `demo`, `data_folders` |
| P68 | kept | `lost_rack` |
| P69 | kept | `slow_node`, `absent_node` |
| P70 | kept | `turns_in_an_overload` |
| P71 | kept | `local` |
| P72 | kept | `lasting_clock_steps` |
| P73 | kept, but for a change of a zone's rules | `calendars` |
| P74 | kept | `alarms_in_an_outage` |
| P75 | kept | `one_answer_by_every_way` |
| P76 | kept | `one_answer_by_every_way` |
| P77 | kept | `java_producer` |
| P78 | kept for `kafka in` | `changing_topic` |
| P79 | kept | `postgres_reads` |
| P80 | not exercised |  |
| P81 | kept | `careful_runs` |
| P82 | kept | `secure_nodes` |
| P83 | kept, but a rebuild was not tried | `data_folders` |
| P84 | kept | `counted_faults` |

## The earlier check

This checks commits b6217444 and 337fb2ed against [the list of promises](../../promises/PROMISES.md). **No acknowledged record was lost or doubled by a fault that the
promises cover.** Of 84 promises, 68 were kept, some only in part, 12 were violated and 4 were not exercised.

Each run had one to seven cores of a 32-core machine whose load was about 55, with OpenJDK 17. On b6217444 the runs also shared cores with each other. So a short delay
proves little. **Kept** means that no case in these runs broke the promise. It does not clear a promise of the README's known issues, which need other input.

## The runs

`check.py` is [the outside checker](promise-check-0.3.0.md#the-method), and `partitions.py` and `power-cuts.py` are its rigs. `twin.py` creates, replaces and drops random queries, layers and
alarms while nodes are killed, wiped, added and drained, and compares them with `run` over the same log. `ddl.py` sends random requests of several statements over eight
names, and checks order, finality and liveness. None of these is in this repository. "Light" is `rate=8000,rows=150,queries=300`.

| Commit | Command | Seeds | Outcome |
|---|---|---|---|
| b6217444 | `check.py`, 3 nodes, `120 all` | 62101 | No violation |
| b6217444 | The same on 5 nodes, with `snapshots`, on four crowded cores | 62102 | P37: forks fell 47 s behind, so it was not ready after 150 s. The checker then read no log, and lacked the rows of an abandoned request, so its other complaints prove nothing |
| b6217444 | `check.py`, light, on 5 and 9 nodes | 62112, 62103 | P28 on 9 nodes |
| 337fb2ed | `check.py`, 3 nodes | 65105 | P18 and P28 |
| b6217444 | `python3 -m promises local`: plain, `--secure`, `--kafka` | 62104 to 62106 | P28 in the first two. The third gave up on a late fork, and showed P66 |
| 337fb2ed | The same | 65107 to 65109 | P28 in the last two. The second gave up on a late fork |
| Both | `python3 -m promises limits` | | P53 |
| Both | `python3 -m promises drills`, with `absent_node` and `careful_runs` only on the first | 62110, 65101 to 65110 | P45 on the first, and P69 on both |
| 337fb2ed | `python3 -m promises soak --seconds 90` | 65111 | P41 |
| b6217444 | `partitions.py`, 3 nodes, seven faults, with `tools` | | No violation |
| 337fb2ed | `partitions.py`, 5 nodes, six faults, twice | | No violation in the second run. For the first, see [the checks that were changed](#checks-that-were-changed) |
| Both | `power-cuts.py`, 3 nodes | 62120, 65114 | 15 cuts lost nothing. P18 on the second commit |
| b6217444 | `twin.py`, 1 to 6 nodes | 1 to 9 | P11 and P61 |
| 337fb2ed | `twin.py`, 3 nodes | 65117, 65215, 65316, 65317 | No violation but the first, [which was the checker's](#checks-that-were-changed) |
| Both | `ddl.py`, 1 and 3 nodes | 1 to 3, 65319 | No violation |
| 337fb2ed | `./millrace bench storm --nodes 3 --rate 200000 --producers 200 --warmup 15 --seconds 20` | 65121 | P48. All 914,908 windows were right |

The two runs that gave up had waited two minutes for a heavy query, on nodes with only the JVM's first compiler. Their forks were moving, and `status` named them.

## Violations

| Promise | What clients saw | Cause |
|---|---|---|
| P11, P34 | History has a hole of two days. A query that is created or replaced 60 rows after it gives 60 rows of 120 in that window, unmarked. Irregular readings can do it with no hole | `DataClock.completeFrom` leaves out accepted rows that it does not yet believe. 878d6476 is meant to fix it, and was not checked here |
| P18 | On 337fb2ed, `INCREASE` gave NULL, marked, for a counter's first small step from 0, such as 25. It was in three windows of two runs | The rule of ccf4573d for unproven steps is too wide. The judge stays as it was |
| P45 | After `accept-loss`, 27 acknowledged records were gone with no `lost` line or mark. The leader had been replaced just after its election | Only that leader's memory knows that the log's end was lost, until its first tick |
| P61 | `run` joined a table change of a record's own tick, and gave no rows for a reader that joins a dated table | Fixed in 293dae7e |
| P66 | `status` said that every copy of records "of stream #forgotten" was gone. The streams had been dropped during a repair | A `Duty` keeps the retention that its stream had |
| P69 | A node that ran a tenth of the time, and that no producer used, had its shards after 120 s | Probably that `SlownessMeter` samples only while its node runs |
| P28 | A node that had restarted about 13 s before sent a subscriber nothing for 2.4 s, and once for 2.9 s. In four runs of `local`, one subscription got its `progress` in bunches | Not found. The node or the reader may have been starved |
| P37 | As above, once | An overload of the cores |
| P41 | The soak's bystander was up to 1.7 s late, where 1 s is allowed | Not looked into |
| P48 | The first 15 s had a p99 of 397 ms | The known issue D2 |
| P53 | A subscription to 199,000 queries ended in "no tick for 2 s", on four cores and on five. It worked on seven | Not looked into |

## Checks that were changed

| Check | Why | It now demands |
|---|---|---|
| `only_gaps_mark_windows`, `losses_have_a_cause` | They took a name's clock from any of its lives | The rule of the line's own life. A `lost` line in a life on `accepted_at` is no longer excused |
| `every_gap_marks_its_windows` | It took a mark as proof of a gap in a short election, though a stall in the same window could explain it | The same, less that inference. In its place `marks_reach_enclosing_windows` wants every mark on each window that encloses it |
| `partitions.py` | It took any `lost` line for a fault, and failed its first run on five nodes for that alone | That one follows a hold of 20 s, covers no rows and reaches every subscriber. A late row in an empty window must have one |
| `twin.py` | It allowed for the fault of P61 after that was fixed, and misjudged two changes in one millisecond. Seed 65117 failed for both | Equality with no allowance |

`check.py` was judged with [the earlier two diffs](../bugs/w2-own-delay-unmarked.md) too.

## Verdicts

| Promise | Verdict | By |
|---|---|---|
| P1 | kept | `check.py`, `local`, both rigs |
| P2 | kept | `check.py`, `local` |
| P3 | kept | `check.py`, `local` |
| P4 | kept | `check.py`, `local` |
| P5 | kept | `check.py`, `local` |
| P6 | kept | `check.py`, `local` |
| P7 | kept | `check.py`, `local` |
| P8 | kept | `check.py`, `local` |
| P9 | kept | `check.py`, `local`, both rigs |
| P10 | kept | `check.py`, `local`, both rigs |
| P11 | **violated** | `twin.py`, and a script for that input. `check.py` and `local` kept it |
| P12 | kept | `check.py`, `local` |
| P13 | kept | `check.py`, `local`, `twin.py` |
| P14 | kept | `check.py`, `local` |
| P15 | kept | `check.py`, `local` |
| P16 | kept | `check.py`, `local` |
| P17 | kept | `check.py`, `local` |
| P18 | **violated** on 337fb2ed | `check.py`, `power-cuts.py` |
| P19 | kept | `check.py`, `local` |
| P20 | kept | `check.py`, `local` |
| P21 | kept | `check.py`, `local` |
| P22 | kept | `check.py`, `local` |
| P23 | kept | `check.py`, `local` |
| P24 | kept | `passing_clock_steps`, `lasting_clock_steps` |
| P25 | kept | `check.py`, `local` |
| P26 | kept | `check.py`, `local` |
| P27 | kept | `check.py`, `local` |
| P28 | **violated** | `check.py`, `local` |
| P29 | kept | `check.py`, `local` |
| P30 | kept | `deaf_subscribers` |
| P31 | kept | `check.py`, `local` |
| P32 | kept | `check.py`, `local` |
| P33 | kept | `check.py`, `local` |
| P34 | **violated** | `twin.py`, and a script for that input. `check.py` and `local` kept it |
| P35 | kept | `check.py`, `local` |
| P36 | kept | `check.py`, `partitions.py` |
| P37 | **violated** in an overload | `check.py` |
| P38 | kept | `check.py`, `local` |
| P39 | kept | `check.py`, `soak` |
| P40 | kept for 90 s | `soak` |
| P41 | **violated** | `soak` |
| P42 | kept | `check.py`, `local` |
| P43 | kept | `check.py`, `soak` |
| P44 | kept | `local`, `twin.py`, `lost_rack` |
| P45 | **violated** | `two_lost_disks`. `backup` kept it |
| P46 | kept | `full_disks` |
| P47 | kept at 200,000 records a second: 192 ms | The storm |
| P48 | **violated** | The storm |
| P49 | not exercised |  |
| P50 | not exercised |  |
| P51 | kept | `check.py`, `local` |
| P52 | kept | `limits` |
| P53 | **violated** on few cores | `limits` |
| P54 | kept | `open_nodes` |
| P55 | kept | `secure_nodes` |
| P56 | kept for roles, revoking and the audit record | `local --secure` |
| P57 | kept for roles, revoking and the audit record | `local --secure` |
| P58 | kept | `open_nodes`, `secure_nodes` |
| P59 | kept for roles, revoking and the audit record | `local --secure` |
| P60 | kept | `local`, `partitions.py` |
| P61 | **violated** on b6217444, kept on 337fb2ed | `twin.py`, `one_answer_by_every_way` |
| P62 | kept | `check.py`, `local` |
| P63 | kept | `local --kafka` |
| P64 | kept | `rolling_restart` |
| P65 | not exercised |  |
| P66 | **violated** | `local --kafka`, and a script. `probes` kept it |
| P67 | kept for the README, `demo` and `cluster stop` | `first_alarm`, `demo`, `data_folders` |
| P68 | kept | `lost_rack` |
| P69 | **violated** | `slow_node`. `absent_node` kept it |
| P70 | kept | `turns_in_an_overload` |
| P71 | kept | `local` |
| P72 | kept | `lasting_clock_steps` |
| P73 | kept, but for a change of a zone's rules | `calendars` |
| P74 | kept | `alarms_in_an_outage` |
| P75 | kept | `one_answer_by_every_way` |
| P76 | kept | `one_answer_by_every_way` |
| P77 | kept | `java_producer` |
| P78 | kept for `kafka in` | `changing_topic` |
| P79 | kept | `postgres_reads` |
| P80 | not exercised |  |
| P81 | kept | `careful_runs` |
| P82 | kept | `secure_nodes` |
| P83 | kept, but a rebuild was not tried | `data_folders` |
| P84 | kept | `counted_faults` |
