# A promise check of 0.4.0

A model that wrote none of the product checked it against [the list of promises](../../promises/PROMISES.md), from 46d08ea1 to 355ba376.
**No acknowledged record was lost or doubled, and no window differed from the serial run. A dropped query's last `late` notice was usually lost, which 7ea8227e fixed. Two small faults of notices are open.**

[The last section](#repeated-after-the-quicker-failover) has the newest verdicts.

Each node was a process. The runs shared six cores of a busy 32-core machine, often two or three at once, so they say little about delay.

## The runs

Each was made once. Where a judge was mended afterwards, the result is that of judging the same history again.

| Commit | Run | Nodes | Seed | Faults | Result |
|---|---|---|---|---|---|
| 46d08ea1 | `promises local` | 3 | 8101 | 3 | A |
| 46d08ea1 | `outside`, `all` | 3 | 8102 | 6 | A |
| 56639c7d | `promises local` | 5 | 8103 | 7 | A |
| 56639c7d | `outside`, `all-empty,leader-kill,pause-all,two` | 5 | 8104 | 6 | A, B |
| 82aba4c6 | `outside`, `pause-all` | 3 | 8105 | 3 | Passed. The errors were planted in this history |
| 82aba4c6, 7ea8227e | All 25 drills | | 8106, 8111 | | Passed |
| 7ea8227e | `promises local --secure` | 3 | 8107 | 6 | Passed |
| 7ea8227e | `outside`, `all` | 5 | 8108 | 4 | Passed |
| 7ea8227e | `promises local --faults corrupt drain declare-lost` | 5 | 8109 | 2 | Passed |
| 7ea8227e | `outside`, `all` | 3 | 8110 | 7 | B, C |
| 7ea8227e | `promises local --kafka` | 3 | 8112 | 2 | Passed |
| 7ea8227e | `promises upgrade`, from a killed 0.3.0 | 3 | | 1 | Every record and window was right. The old Java example was not compiled, since the release was a source tree with no jar |
| 6ff7c3d8 | `promises local` | 5 | 8113 | 2 | Passed |
| 6ff7c3d8 | `outside`, `all-old,kill-all,leader-kill,cut-off` | 3 | 8114 | 4 | Passed |
| 6ff7c3d8 | `outside`, `none,no-heavy,no-long` | 3 | 8115 | 0 | Passed, with no hold, no `lost` line, no notice but `late` ones, and no mark but a counter's |
| 7ee865ca | `outside`, `pause`; the second with mostly readers among the new queries | 3 | 8116, 8117 | 10 | Passed |
| 355ba376 | `promises local` | 3 | 8118 | 4 | Passed |
| 355ba376 | `promises limits` | 3 | | | 18 of 19 passed. A subscription to 100,000 queries got the retryable "this node is slow", and the check does not resume |

The outside check judged 7.8 million records in all, and `promises local` 125,000 different results. Neither cuts networks or power. The soak and the storm were not run.

## What was violated

| | Promise | What clients saw | State |
|---|---|---|---|
| A | P85 | A query was dropped within a second of leaving a row out. Its `ends_at` then came without the last notice, in 24 of 30 tries with no fault | Fixed by 7ea8227e: 0 of 30, and in no later run |
| B | P25 | After a loss that cannot be ruled out, on a watermark that follows the data, the `lost` notice began long before the loss. On a later read it began at the stream's first watermark, 84 s of stamps too early. So it covered sound, unmarked windows | Open, as [W60](../bugs/w60-lost-notice-begins-early.md). It warns needlessly, and hides nothing |
| C | P85 | A dropped reader's last notice had an `at` that was 401 ms after its `ends_at`, where the manual says that they are equal. It had the right rows, and came once, before the `ends_at` line | Open, as [W61](../bugs/w61-last-notice-after-the-end.md). Seen once, under overlapping faults |

This check missed a fourth, which a review found: a new reader [was not told of the earlier rows](../bugs/earlier-rows-untold.md) that its windows lacked. be5fedd9 fixed that, and made `promises local` demand it.
The histories of seeds 8101, 8103, 8107 and 8109 fail that judge, though the table does not show it. Seed 8118 is the only run of `promises local` since the fix.

The outside check still fails on B and C. It also reports B under P45, and C under P26, though no loss was silent and no line was skipped.

## Verdicts

| Verdict | Promises |
|---|---|
| Kept | P1 to P24, P26 to P39, P42 to P46, P51, P52, P54 to P79, P81 to P84, P86, P87, P90, P94 |
| Violated | P25 (B), P85 (A, C) |
| Not exercised | P40, P41, P47 to P50, P53, P80, P88, P89, P91 to P93, P95 |

P53 counts as not exercised because one edge was not reached. Of P91 only `tail` was checked, and of P89 only what P22 covers. The healthy run's p99 was 61 ms, but with 2,000 queries and no storm, which is too little for P47.
Some promises were kept only in the parts that [the checkers reach](../../docs/promises.md#what-the-checker-does-not-reach).

## How the judges changed

| Rule | Why the check is as strict |
|---|---|
| A late row counts while none of its windows has closed | The serial run works this out from the watermark that each row met, so results are still compared bit for bit. This explained the 200 or so violations that the old judge reported |
| `late` notices | Each must equal the serial run's in `count`, `from` and `to`, and come once. Before, only its `from` had to be some late row's stamp |
| `delayed` notices | Each second needs a stall, where any overlap used to do. An empty marked window must be in one |
| The outside check's `lost` lines | An alarm's or a reader's needs a stall in each second. Others need a late row, a hold of 20 s, or a disk lost in a restart |
| The outside check's marks | The new causes are a counter's doubtful step, a backlog, an awaited producer and a doubtful restart. Each is worked out from the history, and a doubtful step must have its mark |

`promises.test_checks` has 21 new forgeries. The outside check catches all 49 of its planted errors, of which 14 are new. Its first draft missed the one for P22, by excusing a late row that was above the watermark.
Another model reviewed the diff, and found five places that were too loose. All were narrowed, except that `SELECT` and `kafka out` are still owed no notice.

## Where the manual was incomplete

The judges followed the manual, and these cases then failed. The product's answer loses no row's notice from a subscriber with a whole cursor, so the manual now says it, and the judges require it.

- A reader's `to` is the end of its input's window, not its own. A session's is later by its gap.
- A reader's first and last notices count whole seconds, and the first may also count earlier rows. That first notice is the only one that the judges know only within bounds.
- For `INCREASE`, a late reading on a multiple of 200 ms goes with the step that ends there.
- A cursor with only `after` gets no earlier notice for a stamp that was NULL or far ahead.

## Repeated on 85289de5, after the last fix

| Checker, nodes, seed | Faults | Records | Checks kept, violated, not exercised |
|---|---|---|---|
| `promises local`, 5, 91501 | kill, cut-off, pause, kill-all, old-disk | 27,556 | 79, 0, 5 |
| `promises local`, 3, 91502 | cut-off, kill-all, pause, stall, corrupt, kill | 23,982 | 79, 0, 5 |
| `outside/check.py`, 3, 91503 | kill-all, cut-off, pause-all, old, leader-kill | 895,434 | 42, 1, 26 |

The violation is of P25: a `lost` line of `increase` had no late row. A hold of 23.4 s began exactly at that window's end plus the delay. Windows of `INCREASE` stay open 1 ms longer, which
`outside/serial.py` knows and `outside/judge.py` does not. So by reading it is the judge's mistake. The run was not repeated, and the judge is unchanged.

The sentence in `http.md` about cursors with only `after` was added after a check failed, and is a weakening of P85. It is now among the known issues.

## Repeated after the redesigns

Another model that wrote none of the product checked it once ticks, leases, ordered producers, admission, the fold, windows, reruns, backups, sinks and upgrades had been rewritten or added. It added P105 to P111 to the list.
**No acknowledged record was lost or doubled, and no window differed from the serial run. A new reader's first `late` notice could go missing, which abbee3bb fixed. Two runs had marks that their judges could not explain.**

Up to six clusters shared 12 cores, so the runs say nothing about delay. No judge was changed. No run cut a network or the power.

| Commit | Run | Nodes | Seed | Faults | Result |
|---|---|---|---|---|---|
| f61eb66f | `promises local` | 5 | 173901 | old-disk, kill, empty-disk | D, E |
| f61eb66f | `promises local` | 3 | 173903 | pause, old-disk, kill | D |
| f61eb66f | `promises local --secure` | 3 | 173908 | corrupt, pause, kill-all, cut-off | D |
| f61eb66f | `outside` | 3 | 173902 | old, cut-off, kill-all, leader-kill | F |
| f61eb66f | `outside` | 5 | 173904 | corrupt twice, chaos, chaos-empty | Passed |
| f61eb66f | 24 drills: all but `demo` and `changing_topic` | | 173905, 173906 | | Passed |
| f61eb66f | Sinks and order | 3 | 173907 | 9 | Passed |
| f61eb66f | 18 scripts for the open bugs of 0.3.0 | | | | 17 passed. In the other, four cases of counters that fall or wrap got a mark and other figures than they expect, as was known |
| f61eb66f | `promises upgrade`, from a killed 0.3.0 | 3 | | 1 | Every record and window was right. The old Java example did not compile, since the release was a source tree with no jar |
| f2f403ff | The same, with the jar beside the old launcher | 3 | | 1 | Passed |
| 1eed4625 | The first three runs again, after the fix | 5, 3, 3 | The same | 13, with a stall and a declare-lost | Passed |
| 1eed4625 | `promises local` | 5 | 180701 | kill-all, cut-off, corrupt, stall, drain | Passed |
| 1eed4625 | `outside` | 3 | 180702 | cut-off, old, leader-kill, kill-all, pause-all | Passed |
| 1eed4625 | Sinks and order | 3 | 180703 | 8 | Passed |

The outside check judged 2.4 million records. Neither checker reaches sinks or `Producer-After`, so a one-off script did, which is not in the project. Four producers each kept six ordered requests in flight, one of them to random nodes,
while nodes were killed, paused and wiped. Three webhook sinks posted to a receiver that refused a tenth of the posts or left them unanswered. One sink was paused and one replaced, and the cluster was then restored from a backup.
All 44,189 requests were in the log once and in order, each sink gave its subscription's lines, and no key had two bodies.

| | Promise | What clients saw | State |
|---|---|---|---|
| D | P10, P85 | On a watermark that follows the data, a new reader's first notice told a live subscriber of the earlier rows that its windows lacked. A later subscriber got no such notice, or a lower count, so a window was short and untold. One node with no fault showed it too | [Fixed](../bugs/earlier-rows-untold.md) by abbee3bb. The cause was older than the redesigns |
| E | P25 | Four lines were marked in the 657 ms between two holds, 544 to 627 ms before the second. The judge lets a mark reach back 530 ms. Requests were then taking over 200 ms | Open, and seen once. The cause is not proven, and that the seed passed later shows no fix. The values were right |
| F | P25 | `delayed` notices went on for at least 46 s after the last fault, which is longer than the judge allows. Clients had met refusals or slow replies almost without a break for 66 s | Open, and seen once. By reading, `Stall` joins such signs and marks for as long again as all of them, while the judge doubles each fault by itself. So it is probably the judge's mistake |

| Verdict | Promises |
|---|---|
| Kept, as far as [the checkers reach](../../docs/promises.md#what-the-checker-does-not-reach) | P1 to P9, P11 to P24, P26 to P39, P42 to P46, P51, P54 to P62, P64 to P77, P79, P81 to P84, P86, P87, P90, P94, P96 to P98, P101, P109 |
| Violated, and kept since the fix | P10, P85 |
| Violated | P25 (E, F) |
| Kept in the part that was tried | P63, P78, P88, P89, P92 and P95, by the bug scripts alone. P91 for `tail`, P103 for secrets, P105 over HTTP, and P110 for a pause and a replacement |
| Not exercised | P40, P41, P47 to P50, P52, P53, P80, P93, P99, P100, P102, P104, P106 to P108, P111 |

So this check says nothing of Alertmanager, S3, rolling upgrades, limits, the soak, the storm or large clusters.

## Repeated after the quicker failover

Another model that wrote none of the product checked the changes since 6946516c to holds and marks, elections, hedging, copying, long statements, admission and routing.
**No acknowledged record was lost or doubled, and no window differed from the serial run. An idle node's stall left windows untold and raised unmarked alarms, which de62608a and e27ab1f0 mended but for W63. Neither checker's last run was clean.**

Up to three clusters shared six cores with other work, and the machine's load was mostly 60 to 160. No judge was changed, and no seed was run twice. Slow recoveries left time for few faults.

| Commit | Run | Nodes | Seed | Faults | Result |
|---|---|---|---|---|---|
| be7b4a44 | `promises local` | 3 | 202601 | drain, empty-disk, cut-off, old-disk | H |
| be7b4a44 | `outside` | 3 | 202602 | pause-all, kill-all, leader-kill | I |
| be7b4a44 | `promises local` | 5 | 202603 | empty-disk, declare-lost | Passed |
| be7b4a44 | `outside` | 3 | 202604 | leader-kill, stutter, cut-off, old | I |
| be7b4a44 | Partitions, in network namespaces | 5 | | 9 kinds, some one-way | J |
| be7b4a44 | 14 scripts for earlier bugs of stalls and order | | | | 12 passed. Two crashed on lines that are not windows, and judged nothing |
| be7b4a44 | Rows that wait at a paused node | 5, 3 | | 14 pauses | G |
| c39f4b75 | The same, with and without an alarm | 5, 3 | | 16 pauses | Passed |
| c39f4b75 | `promises local` | 3 | 205101 | stall, pause and kill, twice each | Passed |
| c39f4b75 | `promises local` | 5 | 205801 | drain, kill-all | H |
| c39f4b75 | `outside` | 3 | 205802 | kill-all, leader-kill | I, K |

The outside check judged 2.4 million records.

| | Promise | What clients saw | State |
|---|---|---|---|
| G | P23 | Short windows had no mark or notice, and a count alarm was raised with no mark in three tries of three | Mended, as the next section shows. W63 is what remains |
| H | P36, P60 | The checker gave up after 120 s on heavy queries' results in both runs. In 205801 it also gave up on `ingest` of a 12 MB file, of which no row was accepted | Open. After a restart, the kept folders gave those windows, all right. The file takes 1.5 s on an idle cluster, and 25 s or more beside the checker's load, on 6946516c too. So starvation is likely, but not proven |
| I | P28 | A node that had restarted under 17 s before sent a subscriber nothing for 2.1 to 4.6 s, four times in all | Open, and seen in all three runs. In the longest, the other voters also found that node down. No run was made on quiet cores |
| J | P25 | The script takes any `lost` line for a fault, and a query on measured time got three. Its 2,373 acknowledgments and 10,794 windows were right | By their times, they followed holds that passed 20 s, as the manual allows |
| K | P85, P26 | A dropped reader got three `late` notices after its `ends_at`, by up to 1.4 s. Two counted rows that were accepted after that end | By reading, this is [W61](../bugs/w61-last-notice-after-the-end.md), whose description has only one such notice, with the right rows. It warns needlessly, and hides nothing |

### Rows that wait at a paused node

A one-off script paused a node for 1.5 or 3 s, while a producer of 40 rows a second sent to it alone. The table gives the ms from the pause's start until windows of 100 ms on `accepted_at` were marked or in a notice. P23 allowed 160.

| The producer | 6946516c | be7b4a44 | c39f4b75, with an alarm | c39f4b75, with none |
|---|---|---|---|---|
| Was sending to that node | | 81 | | -46 |
| Turns to it from another | -27 to -6 | 550 to 686 | -92, -58 | -41 |
| Turns to an idle leader | | 798 | 64 | -62 |
| Sends its first request | 59 | 616 | -163 | -43 |
| Sends its stream's first request | 64 | 756 | -45 | -69 |
| Sends its first request, with no id | | 582 | | -19 |
| Had been quiet for 8 s | | 529 | | -89, -50 |

No window on measured time was short. With no alarm, the first windows are covered only by a notice that comes after them.
Both checkers create alarms, so since e27ab1f0 their faults meet the rule that waits for every node. On real nodes, only this script judged the notices of a cluster with no alarm.

### Verdicts on these changes

| Subject | Promises | Verdict |
|---|---|---|
| Records are saved and counted once, through elections, copies and hedging | P1 to P6, P9 to P11, P38 | Kept |
| Rows that are sent on time count, or their windows are marked | P21, P22, P89 | Kept |
| A stall marks windows and alarms, and marks have causes | P23, P25, P86 | P23 was violated (G), and is kept as it is now worded. The others were kept |
| The cluster goes on, recovers, and is never silently stale | P28, P36, P37 | P37 was kept, with recoveries of up to 117 s. See H and I for the others |
| Late rows are told exactly | P26, P85 | Violated only by K |
| Long statements apply whole | P31 to P34 | Kept |
| Overload is refused, and nothing is dropped | P7 | Kept |
| Delay, routing at scale and turns in an overload | P47 to P50, P70 | Not exercised |

Two older promises were weakened. P23 now excuses up to 1 s without `gap` in a cluster with no alarm (W63), which falls short of the contract's rule that the cluster's own stall makes no result wrong without a mark.
P16 excuses an alarm that is being backfilled. P56 became stricter.

### The tests that changed

Every change to an existing test or check from 6946516c to c39f4b75 was read, except in `ConnectorBenchmark`. No fault test's limit was raised. The benchmark's load and verdict are the same: its one changed line draws the same values.
Changes that are not listed only add cases, or follow a signature or an intended change of behaviour.

| Test | Change | Is it as strict? |
|---|---|---|
| `TestbedTest` | Any lane could supply the stages | It was not. 73fad26a restored the assertion, with a storm of 8 s in place of 2 |
| `CrowdTest` | The p99 test was turned off, and D1 was unlisted | It was not. a57ed3d9 restored both |
| `HomeRouterTest`, `HomesTest` | Three cases went with their mechanism. Two workloads grew, and one expects 4 to 8 homes in place of 2 | No. Nothing now tests that producers gather when all nodes are slow |
| `SimulationTest` | C43's seed 1000125 must now pass | Yes, but its author found that it passed before the fix. So that sighting's cause is unknown, and is no longer listed |
| `StandbySimulationTest` | W97's seed gave way to `FoundingDoubtTest` | Yes, since that stages the bug |
| `PaceTest` | A leader that must win again loses power, and is not killed | Yes. A new test has the kill, with the same 250 ms |
| `StalledInputsTest` | Readings begin 5 ms later, after a failure | Yes. On be7b4a44 its first rule passed at 12 offsets from 0 to 99 ms, the old one included |
| `LeaseTest` | The `DROP` is compiled at full speed | Yes, by reading. It still asserts that the drop came first |
| `SpilledResultsTest` | It ends once its condition holds | Nearly. The bound is the same, but results that vanished again would pass |
| `ThrowawayClusterTest` | It has 400 s in place of 120 | Yes, since it runs 650 rounds in place of 100 |
| `RaisedIsExact` | A marked alarm that is being backfilled may be old | Yes, for all that existed before |
| `ToldOfStalls` | It skips lives before the cursor's, and lets a notice begin at a logged `EarlierDelay` | Slightly looser. `Final` checks the skipped lives' windows and ends, but not their notices. Only `SilentNodeTest` bounds how far back a notice reaches in the simulator |
