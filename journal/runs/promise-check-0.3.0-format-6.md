# A promise check of 0.3.0 with data format 6

A model that wrote none of the code checked cba29660 against [the list of promises](../../promises/PROMISES.md). Some runs were then made on 6f64b92d, whose product differs only by 9f60d09c, a fix for a throttled leader.
**No acknowledged record was lost or doubled, and no row differed from the serial run over the log. But one subscriber got two lines again, some `lost` lines had no loss behind them (L9), and delay missed 300 ms (D2, D3).**
Live and later readings now gave the same `lost` lines, which they did not in [the last check](promise-check-0.3.0-format-5-again.md). Scripts that seek known bugs still got short windows with no mark (W21, E12), and a node's exit (C50).

Each node was a process. The runs shared 20 cores of a busy 32-core machine with OpenJDK 17, and each had 1 to 7 of them. The tools are [those of the earlier checks](promise-check-0.3.0-format-5.md#the-runs).
Each run in the table was made once, and no judge was changed for this check. The judge of `promises local` has changed with the fixes: it allows an alarm's new `lost` lines, and demands them.

## The runs

| Run, on cba29660 unless it says otherwise | Seeds | Amount | Result |
|---|---|---|---|
| `check.py` on 3, 5 and 9 nodes | 24601605, 24601606, 24601604 | 17 faults, 4.2 million records | P25 in each. All else passed |
| `promises local`: plain, `--secure`, `--kafka` | 24601607 to 24601609 | 10 faults, 52,403 results | Passed |
| `promises local --nodes 3 --seconds 70 --faults pause stall kill kill-all` | 3 | 3 faults, 10,382 results | Passed. On 3dc86b16 it failed `losses_have_a_cause`, which has not changed since. One pass does not show that the cause is gone |
| `promises drills`, all | 24601600 to 24601603, 24601610 | | `alarms_in_an_outage` crashed. The others passed |
| `promises soak` | 24601611 | 90 s | P41 |
| `promises limits` | | | Passed |
| `promises upgrade`, from a killed 42a184b8 | | | Every record and window was right. The old Java example did not compile, as before |
| `partitions.py` on 3 and 5 nodes | | 13 faults, 32,130 rows | Five `lost` lines with "no cause" on 5 nodes |
| `power-cuts.py` | 24601614, and its own 2 | 13 cuts | Nothing lost. P25 in both |
| `twin.py` with four kinds of input, and `ddl.py` | 24601615 to 24601619 | 24,925 windows | Passed |
| The storm on 3 nodes and 7 cores | 24601621 | 4.6 million records, 916,731 windows | All right. P48 |
| **On 6f64b92d:** `promises drills`, all | 24731400 to 24731403, 24731410 | | `slow_node`: P10 and P26. The others passed |
| **On 6f64b92d:** `check.py` on 3 nodes, with pauses | 24601701 | 7 pauses, 0.9 million records | Only the old judge's complaint of P25 |

No simulator seeds were run, nor the storm at 1,000,000 records a second, its `overload` or its `slow-nodes`.

## What was violated

| Promise | What clients saw | Bug |
|---|---|---|
| P10, P26 | In `slow_node`, on starved cores, the subscriber got 13 lines for 11 windows, all with the right rows. It resumes from the *last* `window_end` or `progress`, as the contract says. A node sends `progress` below the cursor if it is behind it, as ff47c21c did too. That was shown apart, and is the likely cause, but the drill keeps no record to prove it. The Java client resumes from the *highest* | **New** |
| P25 | A query over results, created just as the leader was paused, began with a `lost` line from 0, which is 1970, to before its own start. An alarm read the same input. Its windows were right. It came once, and not in 154 more tries | **New**, and now listed under W56 |
| P25 | An old or empty disk beside a restart of all nodes, on 5 nodes and in the power cuts, gave hundreds of `lost` lines, though nothing was lost | L9 |
| P41 | A bystander was up to 3.4 s late in the soak, with a p99 of 2,286 ms. The last check had 1.9 s and 1,513 ms, with another seed, and the one before it 3.2 s | D3 |
| P48 | The warm-up's worst 5 s had a p99 of 395 ms. In the storm, at 200,000 records a second, they had 248 ms | D2 |

## Complaints that were the checks' fault

| Check | Complaint | Finding |
|---|---|---|
| `check.py` | "A lost line has no late row", 148 times on 9 nodes, 116 on 3, and 110 with pauses | The judge is older than the rule that [an alarm's marked window with no change](../../docs/alarms.md#on-windows) is a `lost` line, as is an empty window of [a query that reads an alarm's inputs](../../docs/layers.md). All these lines are of such queries. Each passed the judge's other tests: it lies in a fault or a delay, and covers no result |
| `check.py`, 3 nodes | No verdict in 7 minutes | Python hung as it closed its pool of workers. The same judge then read the saved record |
| `alarms_in_an_outage` | `KeyError: 'rows'`, which also ends the later drills | The drill does not expect those lines either. A look with them left out showed three, in the outage and the 4 s or so after it, and one right raise for each alarm. The two drills after it were run apart. On 6f64b92d the drill is mended, and passes |
| `partitions.py` | `lost` lines up to 67 s after a hold that ran to its bound | Cuts followed each other with no rest, and the manual marks until the signs stop. Each line lies in a cut, or about 3 s after one |

## The bugs' scripts

These ran on cba29660, unchanged but for one copy from the last check, and the shortest first. The machine's load was 60 to 110.

| Scripts | Ran | Exited 0 | Not run, for want of time |
|---|---|---|---|
| The first list's and older ones | 113 of 175 | 111 | The 62 that are slowest or judge a delay. Most are on durability, survival and Kafka |
| Those on access | 10 of 10 | 10 | |
| The latest testers' | 44 of 49 | 35 | One on marks after an upgrade, and four on clients |

Of the first list, `short-stall-raises-unmarked-alarm` crashes on an alarm's `lost` line, and a copy that skips those passes. `explain-of-join-kills-node` failed in its set-up, which waits 2 s for a row, probably on starved cores. It passed when run once more.
The testers' scripts for W22, L33, a stuck gateway and the console's search pass, though L33 was a race, so one pass proves little. These nine do not:

| What it showed | Bug |
|---|---|
| A throttled leader stopped all acknowledgments for 6 s. On 6f64b92d the longest silence was 0.6 s | Fixed by 9f60d09c |
| A backlog sent in chunks 4.5 s apart left 9 short windows with no mark | W21 |
| `kafka in` passed over a partition whose follower was cut off, and windows were short with no mark | E12 |
| Under gaps, three rules were held back from a real event, with `lost` lines. Two divide by `MIN(v)`, and one has a `CASE` | W31 |
| A node exited on a far smaller heap | C50 |
| Consent at a node with no vote excused a second loss | L45 |
| An alert got 49 needless `lost` lines for one pause | W56 |
| `onProgress` ran ahead of a name that was created again | [The manual](../../docs/client.md) now allows it |
| The `tail` of ff47c21c ended while a name that was created again was live | Not listed. It takes that older client |

## Each promise

**Kept** means that no case in these runs broke the promise, and that no [known issue](../../README.md#known-issues) is against it. **Open** means that a known issue breaks it, so it is not kept, although the runs named, which did not seek that bug, passed.

| Promise | Verdict | By |
|---|---|---|
| P1 | kept | `check.py`, `local`, both rigs |
| P2 | kept | `check.py`, `local` |
| P3 | kept | `check.py`, `local` |
| P4 | kept | `check.py`, `local` |
| P5 | kept | `check.py`, `local` |
| P6 | kept | `check.py`, `local` |
| P7 | kept on 6f64b92d. **Not on cba29660**, where a throttled leader stalled all | `check.py`, `local`, a tester's script |
| P8 | **open**: W12 | `check.py`, `local` |
| P9 | kept | `check.py`, `local`, both rigs, the storm |
| P10 | **violated** on 6f64b92d, for a client that resumes as the manual says | `check.py`, `local` and `power-cuts.py` kept it. `slow_node` did not |
| P11 | kept | `check.py`, `local`, `twin.py` |
| P12 | **open**: E4 | `check.py`, `local` |
| P13 | kept | `check.py`, `local`, `twin.py` |
| P14 | kept | `check.py`, `local` |
| P15 | kept | `check.py`, `local` |
| P16 | kept | `check.py`, `local` |
| P17 | kept | `check.py`, `local` |
| P18 | **open**: L43 | `check.py`, `local`, `twin.py` |
| P19 | kept | `check.py`, `local` |
| P20 | kept | `check.py`, `local` |
| P21 | kept | `check.py`, `local` |
| P22 | **violated**: W21 | A tester's script. `check.py`, `local` kept it |
| P23 | **open**: W21, W55 | `check.py`, `local` |
| P24 | **open**: W13 | `passing_clock_steps`, `lasting_clock_steps` |
| P25 | **violated**: L9, W56 | `check.py`, `power-cuts.py`, a tester's script |
| P26 | **violated** on 6f64b92d, as P10. Open: E13 | The same |
| P27 | kept | `check.py`, `local` |
| P28 | **open**: C43 | `check.py`, `local` |
| P29 | **open**: W13 | `check.py`, `local` |
| P30 | kept | `deaf_subscribers` |
| P31 | kept | `check.py`, `local` |
| P32 | kept | `check.py`, `local` |
| P33 | kept | `check.py`, `local` |
| P34 | kept | `check.py`, `local`, `twin.py` |
| P35 | kept | `check.py`, `local` |
| P36 | **open**: C30, L24 | `check.py`, `partitions.py` |
| P37 | kept, in up to 38 s | `check.py`, `local`, `partitions.py` |
| P38 | **open**: K35 | `check.py`, `local` |
| P39 | **violated**: C50 | A tester's script. `check.py` and `soak` kept it |
| P40 | kept for 90 s | `soak` |
| P41 | **violated**: D3. Open: C9 | `soak` |
| P42 | **open**: K29 | `check.py`, `local` |
| P43 | kept | `check.py`, `soak` |
| P44 | kept. L23 refuses, and loses nothing | `local`, `lost_rack` |
| P45 | **open**: L41, L43. L45 showed, but subscribers were told | `two_lost_disks`, `backup` |
| P46 | kept | `full_disks` |
| P47 | **open**: D3. Kept at 200,000 records a second | The storm |
| P48 | **violated**: D2 | The storm |
| P49 | **open**: D1, D3 | Not run |
| P50 | **open**: D3 | Not run |
| P51 | kept | `check.py`, `local` |
| P52 | **open**: E8, E35 | `limits` |
| P53 | kept | `limits` |
| P54 | kept | `open_nodes` |
| P55 | kept | `secure_nodes`, the scripts on access |
| P56 | kept | `local --secure` |
| P57 | kept | `local --secure`, the scripts on access |
| P58 | kept | `open_nodes`, `secure_nodes` |
| P59 | **open**: S4 | `local --secure` |
| P60 | **open**: E36, E13. See the older client above | `local`, `partitions.py` |
| P61 | kept | `twin.py`, `one_answer_by_every_way` |
| P62 | kept for stamped points. E8 is open for others | `check.py`, `local` |
| P63 | **open**: K26 | `local --kafka` |
| P64 | kept | `rolling_restart` |
| P65 | kept for the folders of a killed 42a184b8 | `upgrade` |
| P66 | kept for the probes | `probes`, `partitions.py` |
| P67 | kept for the README, `demo` and `cluster stop` | `first_alarm`, `demo`, `data_folders` |
| P68 | kept | `lost_rack` |
| P69 | kept | `slow_node`, `absent_node` |
| P70 | kept | `turns_in_an_overload` |
| P71 | kept | `local` |
| P72 | kept | `lasting_clock_steps` |
| P73 | kept, but a change of a zone's rules was not tried | `calendars` |
| P74 | **violated**: W31 | A tester's script. `alarms_in_an_outage` kept it on 6f64b92d |
| P75 | **open**: W9 | `one_answer_by_every_way` |
| P76 | kept | `one_answer_by_every_way` |
| P77 | kept | `java_producer` |
| P78 | **violated**: E12 | A tester's script. `changing_topic` kept it |
| P79 | kept | `postgres_reads` |
| P80 | kept for the search. Counts and buttons were not tried | A tester's script, with 60,000 keys |
| P81 | kept | `careful_runs` |
| P82 | kept | `secure_nodes` |
| P83 | kept, but a rebuild was not tried | `data_folders` |
| P84 | kept | `counted_faults` |

## After this check

Two changes of the product followed, and have not been checked in this way: [progress no longer falls below a cursor](../bugs/w57-progress-below-the-cursor.md), and [no `lost` line begins in 1970](../bugs/w58-lost-line-from-1970.md).
