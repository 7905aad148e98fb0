# A second promise check of 0.3.0 with data format 5

A model that wrote none of the code checked ff47c21c against [the list of promises](../../promises/PROMISES.md), and ran the scripts of the first list of known bugs.
**No acknowledged record was lost or doubled, and no row differed from the serial run over the log. But windows were short with no mark (W21, W22), `lost` lines were not final (L33, W42), and delay missed 300 ms.**
One bug is new: the console's search can miss a raised key. **Kept** means that no case in these runs broke the promise. It does not clear a promise of the README's known issues.

Each node was a process, on 8 cores of a busy 32-core machine with OpenJDK 17. Most runs shared those cores with up to nine others, so they were often starved. The storms and the three scripts that judge a delay had 8 to 12 cores to themselves.
The tools are [those of the last check](promise-check-0.3.0-format-5.md#the-runs). No judge of the promise runs was changed.

## The runs

| Run | Seeds | Amount | Result |
|---|---|---|---|
| `check.py` on 3 nodes | 9953105, 9953205 | 5 faults, 3.1 million records | P26 in the first, which was starved. The second passed |
| `check.py` on 5 nodes | 9953106, 9953206 | 9 faults, 2.7 million records | The first was starved and not ready in 150 s. The second passed |
| `check.py` on 9 nodes | 9953104 | 9 faults, 1.0 million records | P25 |
| `promises local`: plain, `--secure`, `--kafka` | 9953107 to 9953109 | 8 faults, 54,918 results | Passed |
| `promises drills`, all | 9953100 to 9953103, 9953110 | | Passed |
| `promises soak` | 9953111 | 90 s | P41 |
| `promises limits` | | | One complaint |
| `promises upgrade`, from a killed 42a184b8 | | | Every record and window was right. The old Java example did not compile, as before |
| `partitions.py` on 3 and 5 nodes | | 13 faults, 29,170 rows | Two `lost` lines with "no cause" on 3 nodes |
| `power-cuts.py` | 9953114, and its own 1 to 3 | 20 cuts | Nothing lost. P10, P25 and P26 |
| `twin.py` with four kinds of input, and `ddl.py` | 9953115 to 9953119 | 17,899 windows | Passed, but for one window of `days` |
| The storm on 3 nodes and 8 cores | 9953125, 9953121 | 27.6 million records, 1.8 million windows | All right. P47 and P48 |
| The storm's `overload` and `slow-nodes` | 9953122, 9953124, 9953126 | 23.9 million records accepted | All right. P49 and P50 |
| The console in Chromium | 9953181 | 54 cases, 60,022 keys, 3 faults | P80 |
| The first list's scripts, but for those on access, and the older ones | Their own | 175 scripts | [161 passed at once](#the-first-lists-scripts) |

A run of `shifting` is left out, since two were started on the same cores by mistake. No simulator seeds were run. Of the README's known issues, only W21, W22 and E4 were sought on purpose.

## What was violated

| Promise | What clients saw | Bug |
|---|---|---|
| P80 | With 60,000 keys raised, a search for meter 0, 1 or 7 lists 10,000 newer keys that contain the digit, and not that key. No narrower search exists. With 15,000 keys it is found | **New** |
| P22, P23 | A gateway that gained nothing for 10 s left 22 short windows and a false raise, with no mark. Two producers of fast data and a pause left two, and a false raise | W21, W22 |
| P10, P26 | After two power cuts, one with an emptied disk, a subscriber got no line for an empty window before a marked one. A later reading has it. It had been connected for 3.4 s, so this needs no resuming just then | L33 |
| P10, P26 | After a pause of 6 s, a sliced query's stretch was one `lost` line live, and four in later readings | W42 |
| P10 | After power cuts, a sliced query's `lost` line reached back over five marked windows with rows | L32 |
| P25 | An empty or restored disk beside other restarts gave hundreds of `lost` lines, though nothing was lost | L9 |
| P12 | `INCREASE` gave 902 for 0, 900, 901, 902, with no mark | E4 |
| P41 | A bystander was up to 1.9 s late in the soak, with a p99 of 1,513 ms | D3 |
| P47, P48 | At 200,000 records a second the worst 5 s had a p99 of 186 ms, but 401 ms in the warm-up. At 1,000,000 they had 441 and 2,175 ms | D2, D3 |
| P49 | With 7,000 connections to each one-core node, accepted requests had a p99 of 1,278 ms. The manual says 480 to 700 | D1 |
| P49 | Three one-core nodes with 4,000 queries took 803,000 of 2,000,000 records a second, with a p99 of 8.3 s. The driver's own lag was 2.7 s of that. With 40,000 queries they took 25,000 of 1,500,000, had 11 terms with no fault, and were over 30 s late | D3 |
| P50 | Six one-core nodes, one of them slowed, had a p99 of 1,199 ms in the worst 5 s at 200,000 records a second, and 6 s in the warm-up before it. No healthy run was made to compare, so this does not blame the routing | D2, D3 |

## Complaints that were not violations, or were not settled

| Check | Complaint | Finding |
|---|---|---|
| `check.py`, 5 nodes | Not ready in 150 s, then P15 and P29 | Five nodes had under three cores, and their forks fell 40 s behind. So P37 failed there. The run was then cut short, and the missing changes are all of its last 2 s, in a hold |
| `partitions.py` | `lost` lines 21 s after a hold that ran to its bound | Acknowledgments were still taking up to 6.8 s, and the manual marks until the signs stop |
| `twin.py`, `days` | A dropped query lacked a window that ended 10 hours before the newest stamp | **Not settled.** The check takes the watermark to follow the newest stamp, and the last check saw it 19 hours behind on such input |
| `limits` | A subscription to 199,000 queries got "this node is slow; resume on another node" | **Not settled.** That is retryable, but the check does not resume |
| Two scripts | On starved cores `status` said not ready, and listed no problem | **Not settled**, for P66. By reading, a node first needs a lag under 200 ms |

## The first list's scripts

Each was run once, unchanged. Of 175, 161 exited 0. **Two fail by the product's fault.** `overload-delay` passes, but nothing was refused in it, so it no longer overloads.

| Script | At fault | Evidence, and what a copy changes |
|---|---|---|
| `power-cuts` | **The product** | L33, above |
| `refusals-crowd-out-the-leader` | **The product** | D1, above |
| `partitions`, `long-cut-called-data-loss` | The script, and starved cores | They take any `lost` line for a fault. Starved, the first also missed its 120 s for recovering. In the copies such a line must be in order, reach every subscriber, cover no window with rows, and lie in a cut or a hold at its bound, or in the 20 s after. Both pass. A first try of the second, starved, was cut off at 900 s |
| `long-outage-of-entry-node-unmarked` | The script | It crashes on a `lost` line. The copy skips those, and demands every window. It passes |
| `outage-shortens-measured-window` | The script | It crashes as it prints an alarm's `lost` line. The copy prints that, and passes |
| `kafka-out-stuck-after-replace` | The script | Closing many windows no longer stops a query. The copy stops it with a row of 400 MB, and passes |
| `reports.py` | The script | `DECIMAL`, `ROLLUP` and a window with no grouping are refused. It marks them as missing features, and none is promised. The copy allows just those three refusals, and passes |
| `influx-retry-double-counts` | The scripts | Two folders cache different class paths under one name. With a temporary folder of its own it passes, unchanged |
| `lost-and-old-disk-unnoticed`, `running-non-voter-forks-after-accept-loss`, `drop-queries-freezes-cluster`, `drop-streams-freezes-cluster`, `slow-subscribers-stall` | Probably starved cores | Each missed a limit of time: no word of the loss in time, no ready cluster in 90 s, a bystander 4 s late, a set-up that timed out, and 2.2 s with no acknowledgment. Each was run once more, unchanged, on quieter cores, and passed |

## Each promise

| Promise | ff47c21c | By |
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
| P10 | **violated**: L32, L33, W42 | `power-cuts.py`, `check.py` |
| P11 | kept | `check.py`, `local`, `twin.py` |
| P12 | **violated**: E4 | `run`. `check.py` and `local` kept it |
| P13 | kept | `check.py`, `local`, `twin.py` |
| P14 | kept | `check.py`, `local` |
| P15 | kept, but for a run that was cut short | `check.py`, `local` |
| P16 | kept | `check.py`, `local` |
| P17 | kept | `check.py`, `local` |
| P18 | kept | `check.py`, `local`, `twin.py` |
| P19 | kept | `check.py`, `local` |
| P20 | kept | `check.py`, `local` |
| P21 | kept | `check.py`, `local` |
| P22 | **violated**: W21, W22 | Two testers' scripts. `check.py` and `local` kept it |
| P23 | **violated**: W21, W22 | Two testers' scripts. `check.py` and `local` kept it |
| P24 | kept | `passing_clock_steps`, `lasting_clock_steps` |
| P25 | **violated**: L9 | `check.py`, `power-cuts.py` |
| P26 | **violated**: L33, W42 | The same |
| P27 | kept | `check.py`, `local` |
| P28 | kept | `check.py`, `local` |
| P29 | kept, but for that run and a doubt of `twin.py` | `check.py`, `local` |
| P30 | kept, on cores of its own | `deaf_subscribers`, `slow-subscribers-stall` |
| P31 | kept | `check.py`, `local` |
| P32 | kept | `check.py`, `local` |
| P33 | kept | `check.py`, `local` |
| P34 | kept | `check.py`, `local`, `twin.py` |
| P35 | kept | `check.py`, `local` |
| P36 | kept. C30 and L24 were not tried | `check.py`, `partitions.py` |
| P37 | kept, but **not on starved cores** | `check.py`, `local`, `partitions.py` |
| P38 | kept. K35 was not tried | `check.py`, `local` |
| P39 | kept | `check.py`, `soak` |
| P40 | kept for 90 s | `soak`, the scripts of `survival/` |
| P41 | **violated**: D3 | `soak` |
| P42 | kept | `check.py`, `local` |
| P43 | kept | `check.py`, `soak` |
| P44 | kept | `local`, `lost_rack` |
| P45 | kept | `two_lost_disks`, `backup` |
| P46 | kept | `full_disks` |
| P47 | kept at 200,000 records a second. **Violated** at 1,000,000: D3 | The storm |
| P48 | **violated**: D2 | The storm |
| P49 | **violated**: D1, D3 | The storm's `overload`, `refusals-crowd-out-the-leader` |
| P50 | **missed** on 6 nodes. Not exercised at its scale | The storm's `slow-nodes` |
| P51 | kept | `check.py`, `local` |
| P52 | kept | `limits` |
| P53 | kept, but one limit was not reached | `limits` |
| P54 | kept | `open_nodes` |
| P55 | kept | `secure_nodes` |
| P56 | kept for roles, revoking and the audit record | `local --secure` |
| P57 | kept for roles, revoking and the audit record | `local --secure` |
| P58 | kept | `open_nodes`, `secure_nodes` |
| P59 | kept for roles, revoking and the audit record | `local --secure` |
| P60 | kept. E36 was not tried | `local`, `partitions.py` |
| P61 | kept | `twin.py`, `one_answer_by_every_way` |
| P62 | kept | `check.py`, `local` |
| P63 | kept | `local --kafka` |
| P64 | kept | `rolling_restart` |
| P65 | kept for the folders of a killed 42a184b8 | `upgrade` |
| P66 | kept for the probes. See the doubt above | `probes` |
| P67 | kept for the README, `demo` and `cluster stop` | `first_alarm`, `demo`, `data_folders` |
| P68 | kept | `lost_rack` |
| P69 | kept | `slow_node`, `absent_node` |
| P70 | kept | `turns_in_an_overload` |
| P71 | kept | `local` |
| P72 | kept | `lasting_clock_steps` |
| P73 | kept, but for a change of a zone's rules | `calendars` |
| P74 | kept. W31 was not tried | `alarms_in_an_outage` |
| P75 | kept. W9 was not tried | `one_answer_by_every_way` |
| P76 | kept | `one_answer_by_every_way` |
| P77 | kept | `java_producer` |
| P78 | kept for `kafka in` | `changing_topic` |
| P79 | kept | `postgres_reads` |
| P80 | **violated** for the search. Counts and buttons were right | Chromium, against `GET /v1/alarms` |
| P81 | kept | `careful_runs` |
| P82 | kept | `secure_nodes` |
| P83 | kept, but a rebuild was not tried | `data_folders` |
| P84 | kept | `counted_faults` |
