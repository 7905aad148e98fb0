# Changes to existing tests since 0.4.0

A model that wrote none of these changes read each one against release 0.4.0. The verdicts come from reading, and the tests were not run for them.
New tests are left out, and so are files that only gained tests.

**No `@KnownBug` mark was added to a test that passed in 0.4.0.** The marks for G12, G31, G35, H11 to H14, M3, N3, N10, W66 and the other new ids are on new tests.

| Test | Change | Verdict |
|---|---|---|
| `SinksTest`, two tests of Alertmanager | The cluster settles for 5 s before the sink is created. After a restart, exactly two more resolves are expected | Follows the documented refreshes, and is still exact. The wait is a little **looser**: these two no longer cover a sink that changes nodes as a cluster forms |
| `Likeness`, for restores | A query that the source stopped after the archive's end is compared only up to its last window there | **Looser**, for a sound reason. Nothing checks the restored cluster's later windows of that query, and any such stop counts, so it could hide a wrong window there. It has [since been tightened](bugs/t3-marked-tests-never-ran.md) |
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
