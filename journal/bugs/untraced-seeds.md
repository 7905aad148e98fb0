# Seeds that fail, untraced

About 1,500 seeds from 1000201 on were run by a model that tested the simulator, on a build between 0.4.0 and 0.5.0. These failed. Any of them may be the check's mistake, and later changes move their courses.

| Seed | Check | What it saw |
|---|---|---|
| 1000249 | `Posted` | An Alertmanager sink's last word on a shelved key was that it fires. The sink had been paused and replaced often. [A fault with that symptom](b17-a-new-sink-misses-a-shelf.md) has been fixed |
| 1000399 | `Converges` | A subscriber to greedy queries did not catch up. It passes on 0.5.0, so it could not be traced. It has 59 forks on nodes that plan on 826 kB, as in [K29](k29-tiny-memories.md) |
| 1000669 | `Stacked` | A filter over unions skipped the window at 8,800 ms. The log was in doubt from 8,550 ms |
| 1000750 | `Accounted` | Windows took 1,144,512 bytes, against a limit of 821,632. It passes on 0.5.0, so it could not be traced. It has a heap of 2.2 MB and over 50 forks, which fits [a bug that has been fixed](k29-old-work-passes-the-share.md) |
| 1000935 | `NotOurDelay` | A request waited from 1,875 to 3,329 ms, and the window at 3,200 had no mark. The cluster was first ready at 4,773 ms |
| 1001485 | `Prompt` | A request's `accepted_at` was 107 ms after its reply |
| 1001694 | `Converges` | The cluster did not mend after a lost disk or node |

Nine of about 950 further seeds failed there too. On 0.5.0, seed 1000048 once failed `Prompt` as 1001485 did. None has a marked test.
Run again on a later build, 1000048, 1000249, 1000669, 1000935, 1001485 and 1001694 pass, which does not show that their causes are gone. The two with `accepted_at` 7 ms past its bound, and 1000935 and 1001694, were never traced. Seed 1000919 was traced to [W97](w97-doubt-after-early-power-cuts.md).

Seed 1000935 was later sought at 15 commits of that night and morning: def279c7, 81247d3e, e251adc2, f6110d6a, de74662c, 7760ac0a, a0cb0230, 45accaaa, e4ad776c, fe2a0009, c8f1b4bb, 8536f2ee, ee7945e9, 929abca9 and 04ba89e7.
It takes seven different courses on them, and passes on each. The build that failed was not recorded, and may never have been committed. So its cause is unknown, and this does not show that it is gone.

At c2e4d064, 13 of 420 new seeds failed.

| Seed | Check | What it saw |
|---|---|---|
| 2610025 and eight more | `Stacked` | A `LAG` had a mark that the check did not allow. It now allows one on a key's first row, and the five that were run again pass |
| 2610035 | `Converges` | [W79](w79-corrected-clocks-are-doubted.md), which is fixed |
| 3610043 | `Converges` | A subscription stood at one time for some of its queries for over a minute, though the cluster was ready and no shard lagged. Its nodes plan on 140 kB. Untraced |
| 3610050 | `Posted` | A sink resolved a key that was still raised, after its alarm was dropped and created again while it was paused. It passes since sinks' refreshes changed. Untraced |
| 3610055 | `Converges` | A node that had joined was not ready after a minute, since its results were 200 ms behind, beside forks that lagged by 30 s. It still fails: all three nodes say that their results are behind, ordinary shards lag by 0.5 s and forks by a minute, and records are slowed but not refused. That looks like [D3](d3-late-without-refusing.md), on nodes that plan on 1.5 MB as in [K29](k29-tiny-memories.md) |

At fc9bb36c, 149 of the 150 seeds from 1700000 on pass, and none fails `Stacked`, `Posted` or `NotOurDelay`. The other is [K60](k60-late-window-on-a-tiny-heap.md). These were run there too.

| Seed | Check | What was found |
|---|---|---|
| 4100060 | `Converges` | It is the workload's mistake, and still fails. On a heap of 1.2 MB it asks for patterns that need 47 KiB, when others have 261 of the 301 KiB for definitions. The request is rightly refused, and the workload sends it for ever |
| 4100077 | `Prompt` | It passes, so it was traced at e7e176a7. A lone node with a heap of 1.6 MB had made about 80 forks, and two windows came 425 and 450 ms late. The worse one's fork had all its records, and waited for room for windows, as a fork is meant to on a full node. The check does not excuse that |
| 3610043 | `Converges` | It passes, and was not traced at c2e4d064 |
| 3610055 | `Converges` | It fails as above, with forks up to 58 s behind. It was traced no further, and takes minutes to run, so it has no test of its own |

At c709f5b6, seed 1523 without the allowance `NO_KEPT_VALUES` failed `Accounted`: a node had 78,680 bytes for ingest, whose share is 22,764. It took another course a few commits later, and was traced at c709f5b6.
One text request of 36 kB was let in, as one that is larger than the share may be. `Intake.parse` then set as much aside again for its parsed rows. The check allows one piece of 34 kB past the share, and this is
one request that counts twice. Nothing leaks, and the excess is bounded by twice the largest request, so it is the check's mistake. The check now allows twice the run's largest request, and that course then goes on to the stop of K29.

At 6b10d3db, 59 of 60 new seeds pass. Seed 7000024 fails `Prompt` there, with a window that is 400 ms late. The first guess was a wait for room, on a lone node with 1.3 MB, but the shard closed that window
on time. Its name had been dropped and created again. The subscriber was still owed the old query's windows, whose forks were replaying after a power cut, and a name's lives come in order. The check excuses a fork that is
catching up, but looks only at the window's own query. So the product is right and the check too strict. It now times a name's next query from when a fork ended the last, and that course passes.

Seeds 1000935 and 1000249 pass at 362e340d, which is 0.5.0. They failed on an earlier build that was not recorded, so they stay untraced. Both also pass at 474e6fdc, 0dfa3149, fae717e8 and 4e043324, which leaves no change to the simulator of that morning untried.

Seed 771214 failed `RefusedNotDropped` at a05c6e16. A slow copy of a statement that had been answered found its number forgotten, as the manual allows. The workload now lets that pass.

At d99250be, seed 6700007 fails `Stacked`: a reader stopped, since its subquery had a window of 80 KiB against a limit of 63. The stop says why, and the check allows none of that kind. It was a `SESSION` over a union of two slides, whose keys never paused for its gap until the producers stopped. A session keeps its rows and gives them all as it ends, and 28 s of them passed the limit on a window that is read, a fortieth of a 2.5 MB heap.
That limit is documented, but the manual did not say that sessions count against it. It does now, and the allowance `LONG_SESSIONS` lets that stop pass on a small heap, as that course then does. To keep a session's aggregates in place of its rows would end the limit, and was not tried. The run of 6700001 to 6700016 was ended before it had finished.

## The engine's fixed limits

At 042224fe, `RandomisedEngineTest.withLimitsThatStopQueries` fails on seeds 12, 21 and 29 of the first 60. Each is a `CUMULATE` that stops at another window than the reference's, under the fixed limits of release 0.1.0.
The engine counts pairs of a group and a slide from its panes, and for a `CUMULATE` that count differs either way, as 21 for 24 and 31 for 29. The groups agree, and with no limits all three seeds give the reference's values.
Those limits hold only in a replay of 0.1.0's log, and that release has no `CUMULATE`. So it is the test's mistake. It now draws a `HOP` in its place under those limits, and the first 100 seeds pass.

## The last seeds of 0.6.0

Of the 1,000 new seeds that were wanted, 255 were run, on a machine with several times as much work as cores. They are 28 to 39 from 817000 in each million up to 7817000: 176 at 042224fe, 48 at a37062d4, and 31 at 458515c9.
Five fail, all on nodes that plan on under 1.4 MB. None showed a loss, a wrong answer or a missing mark, though the two that fail `Accounted` end before their results are checked.

| Seed | Commit | Check | What was found |
|---|---|---|---|
| 7817010, 7817021 | 042224fe | `Accounted` | Both were traced to [K61](k61-sinks-pass-the-catalogs-share.md) |
| 3817003 | 042224fe | `BarelyFlinches` | After a follower was killed, one query's windows came up to 1.5 s late. It was still in its backfill, which had begun 4 s before, and the check excuses only 1.5 s. No other query's window was over 0.5 s late, but for a newer backfill's. Why it took so long on 146 kB was not traced, and the check was left as it is |
| 3817022 | a37062d4 | `Prompt` | A query whose backfill had just ended was still 15 s behind for one subscriber when the calm began, and caught up at about twice the clock's pace. A fresh subscriber on another node later read the same windows at once. Two founding shards were about 300 ms late too. Its nodes plan on 782 kB, as in [K60](k60-late-window-on-a-tiny-heap.md). It was traced no further |
| 6817038 | 458515c9 | `Posted` | A sink of many sent one key's clear and raise twice, and left nothing out. Its post had hung, and 10 s later another node sent the alerts again without the raises of the other keys. [The manual](../../docs/sinks.md) allows that once those keys are shelved, which their later alerts suggest. The check knows a repeat only by equal alerts, so it is probably the check's mistake. The `SHELVE` itself was not looked for, and the check was left as it is |

Seed 7000001 failed `Converges` after c368c617, and that was the workload's mistake. The view now notes a `SHELVE` for every sink, so the workload awaited a refresh from a sink of many that sends JSON, which has none.

At 19a44665, the sixth seed of `MeasuredPatternsTest.underFaults` gave a pattern's notices of late rows too low counts: 13 for 33, 8 for 30, and 3 for 50. It passes at later commits, perhaps only since their timing differs.
It was not traced. [Steps in parts](../divisible-steps.md) are an unlikely cause, since that run has heaps of 256 MB and parts begin only at a limit. With every fork's epochs forced into parts, an earlier commit passed that test.
