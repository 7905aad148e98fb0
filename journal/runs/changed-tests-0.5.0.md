# Changes to existing tests since 0.4.0

A model that wrote none of these changes read each one against release 0.4.0. The verdicts come from reading, and the tests were not run for them.
New tests are left out, and so are files that only gained tests.

**No `@KnownBug` mark was added to a test that passed in 0.4.0.** The marks for G12, G31, G35, H11 to H14, M3, N3, N10, W66 and the other new ids are on new tests.

| Test | Change | Verdict |
|---|---|---|
| `SinksTest`, two tests of Alertmanager | The cluster settles for 5 s before the sink is created. After a restart, exactly two more resolves are expected | Follows the documented refreshes, and is still exact. The wait is a little **looser**: these two no longer cover a sink that changes nodes as a cluster forms |
| `Likeness`, for restores | A query that the source stopped after the archive's end is compared only up to its last window there | **Looser**, for a sound reason. Nothing checks the restored cluster's later windows of that query, and any such stop counts, so it could hide a wrong window there. It has [since been tightened](../bugs/t3-marked-tests-never-ran.md) |
| `TestbedTest` | Marks need 350 ms of late answers in all, or one delay that long, in place of one answer of 50 ms. After a long delay it looks for samples in the storm, not the calm | Stricter in the threshold, and **looser** in two ways. A slow result now excuses marks even if every probe was prompt, so a needless hold could excuse its own marks. The calm's samples may go unchecked |
| `SimulationTest`'s six marks, and those of `ColdStartTest`, `CrowdTest` and `SmallerHeapTest` | They are races, so a pass no longer fails the check | **Looser** than the old check by hand, which CI never ran. They can hide that a test has stopped showing its bug. W79's word, "clock", would also match other failures |
| `SilentNodeTest` | Windows wait for an idle node. The unmarked pause is 280 ms, not 360. A notice may begin 80 ms into the stall. Three tests were deleted or merged. W63's mark is gone | Follows the documented rule for silent nodes. Stricter on marks, which must now be on every window from the pause's start. **Looser** on delay, on marks for pauses of 280 to 360 ms, and on a notice's first 80 ms. It no longer tests level 7's rule |
| `Posted`, the simulator's check of sinks | Resolves that have no row are left out of the comparison, and so are repeats of an alert within one move of the cursor. A key's last raise must not be resolved | Follows the documented refreshes and new keys, and is a little **looser**. It could hide a raised key that is resolved and then fires again, or a repeat that no `SHELVE` caused. Any stopped query turns the new check off |
| P101 | Alerts get new dates and a new key after a minute or a `SHELVE` | **A weaker promise**, noted as an exception. A receiver of alerts cannot drop every repeat by its key |
| P23, P99, P102, P122 | P23 loses W63's exception, and the others promise more | Stricter |
| `check`, `KnownBug`, `ExpectedFailure`, `KnownBugTest` | CI runs the marked tests and a fault run. A marked test must fail with given words. Its time limit is 600 s, but a time-out no longer counts | Stricter |
| The other marks | They name the words of their failure | Stricter |
| `StalledInputsTest`, `NoticeBoundsTest`, `MeasuredSimulationTest`, `PatternNoticesTest` | The marks W56, W60, W64 and M1 are gone, and their cases must pass | Stricter |
| `SerialRun` | A stopped query owes notices up to the last instant that it read | As strict: the comparison is still exact. The reference changed with W64's fix, and `LeftOutRowsTest` checks that rule separately |
| `TopicSamplesTest` | Deleted with its class, and with E83's two marks | As strict: `KafkaInStopTest` now has both cases, on a real broker |
| `KafkaInStopTest` | Every further topic needs `--separate`. More copies and a changed cleanup policy must stop the connector | Stricter, and follows a documented rule |
| `MetersTest`, `SerialCounter`, `counters.py` | A jump after a rest is marked, and so are more first readings. No value changes | Follows the documented rules for counters. Marks are still compared exactly |
| `EarlierRowsTest.aNewReaderIsToldOfThose...` | Over `INCREASE`, the notice must say `onward` and count 3 rows, not 2 | Follows the documented rule, and is still exact |
| `ReadsAcrossLivesTest.fromNowIsAfter...` | It wants one `lost` notice for the hour that is left out, where it wanted only progress | Follows the changed rule for reused names, and is still exact |
| `FoldLimitsTest` | A cheap query stays, and the two that go are named | Follows the documented rule for blame, and is more exact |
| `LateRowsTest` | Late rows may come in several parts of a second, which are added up | As strict: the sums are exact, and a repeated part still fails |
| `SubscriptionTest.progressPassesNoWindow...`, `cursors.py`, `results.py` | Progress does not move an ended name's cursor | Follows the documented rule for resting cursors |
| `expectations.py` | A name's next query owes windows from the `DROP`, not from its own start | Follows the documented rule that it may begin as early as that end |
| `notices.py`, `layers.py` | Notices of steps and sessions must say `onward`. A bare cursor is also owed those of unsound stamps. A `lost` notice may span exactly the windows that a reused name withholds | The first two are stricter. The third follows a changed rule, and allows only that exact range |
| `stories.py` | Ending a shelf also ends it for keys that have cleared | Follows the fix for N5, and is still exact |
| `Follower`, `Watcher` | A first progress line may lack `notice_progress` | Follows a documented rule |
| `SecondFoundingTest` | A node that meets another cluster refuses requests, where it used to stop | Follows the fix for H5. It still checks the message, and now also that ingest is refused |
| `SinkSqlTest`, `SinksTest`'s export, `KeptDataTest` | A webhook's path must be hidden. The kept survey is read with its paths hidden | Stricter. The posts still show that the path is stored |
| `NoticesTest` | "later matches" is now "later results" | As strict |
| `SpilledResultsTest` | It runs all 45 simulated seconds. Its real time limit is the usual 10 minutes, not 2 | Stricter in what it runs. The limit only guards against a hang |
| `SimulatedStormTest`, `StormCommand` | The cluster no longer stands idle first | Stricter |
| `HiccupsTest`, `FileDiskTest`, `NoticeBoundsTest`, `KilledDataTest`, `Story`, `Survey`, the kept definitions | More seeds, cases and assertions | Stricter |
| `StandbySimulationTest` | An archive must lack nothing. A retryable refusal is also allowed as a backup opens | Stricter |
| `roll.py` | It rolls from the real earlier release, not to a patched build | Stricter |
| The outside `judge.py` and `notices.py` | A query with no name no longer crashes the judge. Notices of steps and sessions must say `onward` | As strict, and follows a documented rule |
| `choices.test.js`, `MqttInTest` | A test and a fixture moved to other files. The test gained cases | As strict |
| `AccessTest`, `BackupCommandTest`, `InboxTest`, `KafkaOutageTest`, `LostPiecesTest`, `ParentChoiceTest`, `PeerNetworkTest`, `PlacementControllerTest`, `ProtocolTest`, `RetainedBytesTest`, `SpillRuleTest`, `ZonedDaysTest`, and the fakes | They follow new signatures, a reworded message and a longer greeting | As strict |
| `NodeProcess`, `World` | A bug that a real node would contain still fails a simulation | As strict |

## Changes after c2e4d064

A model that wrote none of these changes read each one, up to 94b743da. The verdicts come from reading. Only the deleted seeds and the outside judge were run.
New tests are left out, and so are files that only gained tests. `check` is unchanged.

**No `@KnownBug` mark was added to a test that passed at c2e4d064.** N22's is on a newer test, which passed until its fix was undone. The other new marks are on new tests.

| Test | Change | Verdict |
|---|---|---|
| `SimulationTest`, K29's four marked tests | Deleted. `TinyHeapTest` shows the share for folds, and must fail | Stricter for folds, and **looser** otherwise. Two of the four still show their bug, with seeds 482 and 1523. In 1523 a query that keeps its values is stopped. That is now called a limit, and has no test or known issue, though `NO_KEPT_VALUES` still avoids it. The other seven seeds pass, and could have stayed unmarked. Nothing shows that windows still need their allowance |
| `SimulationTest`, W79's seed | Deleted. `ClockStepTest` has six cases that must pass | Stricter. The seed passes |
| The outside `judge.py` | After an address's late request, even one with no reply, each stall within 15 s begins the wait again | **Looser**, by a rule that the manual gained in the same commit. It excuses 298 lines of the kept history, in 7 more seconds. Any fault or slow request counts as a stall, so it could hide needless marks for 16 s after the last. It ignores the exception for an address that was late before |
| The outside `plant.py` | A `lost` line after every wait has ended | It is caught in the kept history, and missed if the wait is made endless. It lies 25 s past the run's end, so it would not show a wait that is 20 s too long. Every second of that run has some cause for a mark |
| P25 | Rows from before a step, session or pattern began are a cause for a mark | **A weaker promise**, and not noted as an exception. It follows a documented rule |
| `MissedOutagesTest.anAlarmOverANewPattern...` | Its two changes must be marked, where they had to be unmarked | Follows that rule, and is still exact. But it now demands needless marks: a match of one row cannot have begun earlier, and its `WITHIN` is a day |
| `SerialLayers` | A key's first row may have a mark under `LAG`, as under `INCREASE` | **Looser**, and nine new seeds had failed without it. It follows that rule, but allows the mark however late the key first comes |
| `Stacked` | A session's mark needs a cause, and one that draws on a marked window must have it. A session may get a `lost` notice near a doubt | Stricter on marks. A little **looser** on notices, by a documented rule: it allows that notice, and does not demand it |
| `FoldLimitsTest`, two tests | The costly query has two aggregates, not one | A changed workload, for the documented floor of 20 units a row. Still exact, but **looser** in what it wants: a slow plain `SUM` is no longer blamed |
| `DoubtPropertyTest`, `Told`, `RandomStack` | Moved and rewritten, with more troubles and consumers, and no exception for M3 | Stricter on the whole, and a little **looser** in two ways. A pattern's window may lack matches that could have begun before it did. An undisturbed run may have warnings that begin by its start |
| `TestbedTest` | Only late probes before the first mark, or a slow acknowledgment, excuse marks | Stricter. Later marks are not tied to a stall, and a slow acknowledgment at any time excuses all |
| `Likeness`, `StandbySimulationTest`, `Reference` | Windows past a later stop of the source must equal the serial run | Stricter. Their marks are not compared, and it passes if there are none |
| `Posted` | Repeats within a move of the cursor count. No raise may be resolved without a cause, and only the stop of the sink's own query excuses that | Stricter |
| `SinksTest`, two tests of Alertmanager | The wait of 5 s is gone | Stricter |
| `SilentNodeTest` | The unmarked pause is 300 ms, not 280. Only a leader's notice may begin 80 ms into the stall | Stricter |
| `api.py`, the drills, `readers.py` | A `delayed` notice is routine only after faults | Stricter. `Steady` always allows one |
| `checks/notices.py`, `serial.py` | A new reader's earlier rows go by steps of 200 ms on a watermark that follows the data | As strict: the comparison is still exact, though it tries more bounds. The manual gained the rule with it |
| P101, P102 | A retry is always the same. A post that would fire a shelved key is not retried | Stricter. The remaining exception has moved to P102, so such a post's other alerts can still come under two keys |
| P40 | It no longer names C50 as an exception | Stricter, though C50 is open again for tables |
| P62, P95, P120 | P62's exception is now only E8, and P95 has none. P120 promises one more notice | Stricter |
| `SmallerHeapTest` | C50's mark is gone, and so is the size of the collector's regions | Stricter. The flags follow the launcher's for a small heap. The new marked test for tables is a race |
| `SeriesRuleTest` | One of E8's marks is gone, and its case runs at level 8. G31's marked test is deleted | Stricter. `RepeatedPointsTest` takes G31's place |
| `FileDiskTest`, `RepeatedRequestsTest`, `MovedKeysTest`, `MqttFaultsTest` | G12's old case must pass, and a narrower one is marked. The marked cases of H14, G32 and G34 are the same, under new names or helpers | Stricter for G12, and as strict for the rest |
| `PagingTest.soIsOneOfADroppedAlarm...` | N3's mark is gone. Its Alertmanager now lists its alerts, and it has more keys | Stricter. No test is left for that case behind a proxy that passes only posts, where the alert fires until it lapses |
| `WhereFeaturesMeetTest` | The marks M3, M4 and M5 are gone. M4's two tests are one, which wants a marked raise in place of `lost` lines | Stricter, and follows a documented rule |
| `StatedProgressTest` | G35's mark is gone. A second window past a silent source must be marked too | Follows the documented rule, and is still exact |
| `AwkwardNodesTest`, `NoticeBoundsTest` | The marks H12 and W66 are gone | Stricter |
| `DoubtfulFileTimesTest` | `2027-01-31 04:00-05:00` must be refused, where it had to be read | Follows a changed, documented rule. Files that spell offsets so now need `--zone` |
| `PostgresZonesTest` | The refusal of `NULLIF` with parts of a millisecond is deleted | As strict: that is now computed, and `FunctionsTest` checks its value |
| `BackupCommandTest`, `KafkaInStopTest`, `MqttFaultsTest`, `ExtremeValuesTest`, `FunctionsTest`, `OutdatedQueriesTest` | More cases and assertions | Stricter |
| `ExportListenerTest`, `FoldQueueTest`, `HttpReceiversTest`, `MergeTest`, `SpillRuleTest`, `TransactionTest`, and the fakes | They follow new signatures, or gained helpers | As strict. `AlertmanagerModel` now takes an alert with no dates, as Alertmanager does |

### The earlier looser rows

| Row | Now |
|---|---|
| `SinksTest` | Tight again |
| `Posted` | Tight again in all three ways |
| P101 | Tight again, but for a post that would fire a shelved key |
| `Likeness` | Tight for wrong rows. It would miss wrong marks, or the lack of all those windows |
| `TestbedTest` | Slow results excuse nothing. The calm's samples go unchecked only after a very slow acknowledgment |
| The races | Five of `SimulationTest`'s six are deleted, and `SmallerHeapTest`'s must pass. D3's seed, `ColdStartTest` and `CrowdTest` remain, and C50 has a new one |
| `SilentNodeTest` | Still **looser** on delay, on pauses of 300 to 360 ms, and on the first 80 ms of a leader's notice |

After this review, K29's two seeds were put back, P25's new cause was noted as an exception, and P40 names C50 again.
A second model read the later change to `SerialAlarm`, which expects a mark on a hold that overlaps a loss. It follows a documented rule, and is as strict, since marks are still compared exactly.

## Changes after 6bc219cd

A model that wrote none of these changes read them up to e7985465. The tests were not run for these verdicts. New tests are left out.

**No `@KnownBug` mark was added to a test that passed at 6bc219cd.** All the new marks are on new tests.

| Test | Change | Verdict |
|---|---|---|
| `judge.py` | Stalls and faults under 3 s apart count as one, so marks after them are excused for longer | **Looser**, and P25 is weaker with it: the rule was documented in the same commit. It could hide marks that last too long after a run of faults |
| `notices.py` | A `lost` notice may span the windows that a hold kept open at a `DROP` | A little **looser**: it allows one more cause. The span must be exact |
| `RandomStack`, for `DoubtPropertyTest` | Each session or pattern over another query owes results from 2 s later | **Looser**. It follows the documented rule for a new input's first window, but applies to every input, so it could hide a wrong result with no mark there |
| `WideSubscriptionTest` | It is skipped if the node says "no tick for 2 s" and had under three quarters of its core | **Looser**: on a busy machine, a real stall is skipped too |
| `LostPiecesTest.progressGoesOnWhile...` | Deleted, with the change that it was written for | **Looser**. It passed without that change too, so it could have stayed. N10 is wider again |
| `SimulationTest.windowsOfShortPanesArePrompt` | This race for D3 is deleted. `SimulatedStormTest` has two new marks for D3 | Stricter, since those must fail. A little **looser** too, since they show another case than short panes |
| `CommandsTest.assertFails` | Lines of progress may come before the error | A little **looser**, for a sound reason. The error must still be one line |
| `MovedKeysTest` | G32's mark is gone. All of a key's order is checked, over more moves. The case of too many keys checks only that the room is full | Stricter on order. **Looser** in that it no longer checks the stop, or its advice to add heap |
| `FoldLimitsTest` | H21's mark is gone. The case is now timed, and just the costly fold must be blamed | Stricter |
| `OwnStartMarksTest` | The old cases of M4 and A26 must pass. Their marks are on new, narrower cases | Stricter |
| `SmallerHeapTest`, `QueriesThatFitTest`, `LayersOnFullDisksTest`, `FineTimesTest`, `FullArchiveDiskTest`, `HttpReceiversTest` | The marks C50, H20, H22, M5, N22 and N23 are gone | Stricter |
| `RepeatedRequestsTest` | H14's marked test is deleted, since the fix is in the HTTP server | As strict: it never passed. A new mark, H56, is for consent that is held between nodes |
| `KafkaInStopTest`, `DoubtfulFileTimesTest`, `ReusedNamesTest` | More cases or assertions | Stricter |
| `HttpFixture`, `AccessOverHttpTest`, `ConnectionTest` | The new limit on a consent's age is set out of reach | As strict |
| `StraysTest` | Its room is 400 bytes, not 500, since strays take less | As strict |
| `AbsentNodesTest`, `DeliveryTest`, `DerivedMemoryTest`, `EndedNamesTest`, `MergeTest`, `TablesTest`, `ThrowawayClusterTest`, and helpers | They follow changed interfaces, or share code with new tests | As strict |
| `check`, P40 | A full check includes the fault run. P40 loses C50's exception | Stricter |

After this review, P25's new exception was noted. Two more tests changed. `DiskWritersTest.resultsOutlast...` holds its reader up with three large windows in place of 15 small ones, since small ones now pass a full disk. `postgres-answers.txt` wants the `EPOCH` of a scaled interval, which was refused.
`WideSubscriptionTest` lost its skip, and is now marked as a race for D6, though it had mostly passed. Nobody else has checked these three changes.
