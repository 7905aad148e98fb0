# Changed tests of 0.7.0

This is an independent reading by a model, which wrote none of these changes. It covers every test and check of release 0.6.0 (c33afcb2) that lost or changed lines, through fe07b5ed. It ran only the checks that it tightened itself.

## Looser

| Check | Change | What would be as strict |
|---|---|---|
| `OldCountersTest` | Its workload was changed after it failed. Its one producer had no id, and its replay just after a restart now counts as shared, so every window was marked. The assertions are the same, but 0.6.0 gave that producer no such marks | Run it with and without an id. Keep the second as a known bug until a lone producer's replay is unmarked again |
| The simulator's `ToldOfStalls` | It allows `delayed` notices for alarms, alerts and joins, and demands none of them. After a seed failed, it also allowed a join's notice for an alarm with `EXPECTING`, which does read a table. `DelaysToldTest` has single cases | Demand them, as it does for windows |
| `LateFinalizeTest`, `OutdatedQueriesTest` | Three checks went that statements wait for level 9. No cluster of this release is below that level, but the refusals are still in the product | Delete those refusals |

## Looser, and since tightened

| Check | Change | Now |
|---|---|---|
| The promise checker's `only_gaps_mark_windows` | It allowed a mark on a sum's change in a partial window at any level, and required it at none | The history has the cluster's level. The mark is a violation below level 10, and `presumed_verdicts_are_marked` requires it from there. Each has a forgery, and a run of 10 s on three real nodes met the case |
| `SinksOnAClusterTest.alert` | It allowed any labels after `meter_id` | `millrace_episode` must be the next |
| `LargeHistoryTest`, `SlowStartTest` | They ran only at level 9 | They run at both levels, and the first allows no refusal at level 10 |
| `HeldStateTest.norAtLevelNine...` | Its check that a hold was on was eased after it failed | The old line is back, ahead of the call for the status |
| `LargeHistoryIngestTest` | Its part is taken whole, so nothing tested how `ingest` halves a refused one | `PiecesTest` does, though not on a real node |
| `LandedDelaysTest` | It was deleted with the sparing of windows ([Z2](../bugs/0.7.0-z2-window-spared-with-rows-missing.md)) | It is back, and wants a mark on just the windows that meet a delay |
| `SinksTest.aRaiseIsTriedAgain...` | It passed over each post that had a `delayed` notice | It picks the posts that have the raise, and all others must be such notices |
| `Ward`, which is new in this release | Most of its tests lost the check of voters that start from snapshots | Only runs of minutes leave it out |

## Changed with the product's rule

| Check | The rule | What it demands now |
|---|---|---|
| `WindowAlarmTest`, the simulator's `SerialAlarm` | A verdict that rests on a sum's sign is marked, and a sum of 0 may take either sign ([V1](../bugs/0.7.0-v1-verdicts-on-incomplete-windows.md)) | Just those marks. `SerialAlarm` was changed after two seeds failed, by the model that changed the product, but is still an exact reference |
| The simulator's `QuietWhenHealthy` | The same | No mark but on a change whose countdown began in a partial window, which `SerialAlarm` demands |
| `HeldStateTest.norAtLevelNine...` | From level 10 [no rows are refused for a step](../divisible-steps.md) | The same, at level 9 alone. Only refusals kept out its keys, which can never fit |
| Python's `test_a_try_that_is_still_sending_is_not_given_up` | It counts the tries before the producer closes, since closing sends a request |
| Python's `test_a_late_notice_before_any_window_is_saved` | A cursor of 0 is a place ([U3](../bugs/0.7.0-u3-python-unsaved-rows-look-saved.md)) | That one is saved, and one with no place is not |
| `AbsentNodesTest`, three cases | A sender with no pace lapses ([Z8](../bugs/0.7.0-z8-finished-sender-blinds-an-alarm.md)) | The same, of a sender that keeps a pace. `ExpectedSendersTest` has the one that does not |
| `ClockStepTest` | A step forward is a stall, since [a suspend looks the same](../bugs/0.7.0-suspend-piles-up-unmarked.md) | Two to four marks within 4 s of that step, none for the other steps, and the same values |
| `StallNoticesTest` | [Alerts hear of a long stall](../bugs/0.7.0-refusals-blind-alerts.md) | An exact list, with two more names |
| `AccessTest` | A token that cannot be checked holds only its request's stream ([Z10](../bugs/0.7.0-z10-nodes-mark-streams-they-did-not-delay.md)) | The same hold, and none for another stream's producer |
| `ProducerTest` | A producer says that it has finished | The same, after answering that request |
| `ConditionsTest` | Remembered points are in no share ([F6](../bugs/0.7.0-f6-remembered-points-stop-alarms.md)) | The same bounds, on the sequencer's own count |
| `BackfillTest` | `apply` [never shortens a retention](../bugs/0.7.0-apply-shortens-a-retention.md) | The refusal, and all else as before |
| `CommandsTest` | Only a whole header empties a table ([J4](../bugs/0.7.0-j4-failed-export-empties-a-table.md)) | The refusal, and then the empty table |
| `RegularScannerTest` | A lone column's name may be a header ([J10](../bugs/0.7.0-j10-repeated-header-becomes-a-row.md)) | That file is left to the full parser, and another value still scans |
| `PointFingerprintsTest` | A point's fields follow its place ([J8](../bugs/0.7.0-j8-fields-after-a-cut-are-rejected.md)) | The same of the series and the stamp |
| `SinksOnAClusterTest`, the sink of many | Each episode has a label ([Q1](../bugs/0.7.0-q1-second-outage-pages-nobody.md)) | The exact labels, with that one |
| `LateFinalizeTest`, `StoredShapesTest` | The release before is 0.6.0 | The same, of its folders and messages |

## As strict, or stricter

| Check | Change |
|---|---|
| `KeptStatesTest` | The last backup must be kept too, and a restored cluster must have expired nothing after 10 s |
| `HeldStateTest`, three cases of backlogs, and `WindowAlarmTest`'s table of gaps | They run at levels 9 and 10 |
| Python's controller, unclosed producer and forked child | They moved to other files. The controller also meets an alarm that starts afresh |
| `OutdatedQueriesTest` | Its older alarms come from a kept folder, and it opens 0.6.0's too |
| `GapVerdictFuzzTest`, `TableTest`, `RecordFileTest`, `InitTest`, `RepeatedPointsTest`, `SinkSqlTest`, `BackupCommandTest`, Python's values that cannot be sent | They gain cases, and their helpers or calls changed |
| `CheckReviewTest`, `DataClockTest`, `NotOurDelay`, `AlarmRig`, `TestStream`, `Alertmanager`, `AlertmanagerModel` | A signature, a field or an option changed, and no assertion |
| `Webhooks`, `RestoredSinksTest`, `BrokerWitnessTest`, the client's `FakeNode` | The same |
| `KnownIssuesTest` | It also reads ids of two letters |

Three tests that are new in this release had their workloads changed. `DelaysToldTest.aStartingNodeMarksOnly...` has a slower disk, since its requests waited only 431 ms, which is no stall. `DivisibleStepTest`'s lagging source has more rows, since the first number now fits.
`ChangedOwnersTest` follows the removal of the vouching. None of them asks less of what the product still does.

## Caveats that were added to the manual

Most name a bug that has a marked test and a row in the known issues. These two had neither.

- The manual had gained a caveat about a restore that the [fix of L51](../bugs/0.7.0-l51-voters-vouch-for-a-folder.md) let pass untold. That fix has been taken out, with its caveat.
- [Sinks](../../docs/sinks.md#each-raise-pages) says that a key's later outage may page nobody if the receiver refuses to list its alerts. So Q1 is still open there.

## Changed after this reading

Another model read these, up to 9f02878b5. It wrote none of them.

| Check | Change | As strict? |
|---|---|---|
| The simulator's `ToldOfStalls` | It allows notices for alerts and alarms in a long stall, and a join's notice for an alarm that expects a table's keys | No, since it demanded none. It now demands those of a long stall for every query with no windows. Those of joins are still only allowed |
| The simulator's `QuietWhenHealthy` | It allows a mark on an alarm's change whose countdown began in a partial window | Yes, with `SerialAlarm`, which demands just those marks |
| The same | It allows the `lost` line of an alarm over a partial window of its input, which `Stacked` and the manual already did. Seed 20 met one once restarts had shifted its course | It is looser by that rule alone: the line must end before the alarm's first whole window |
| The promise checker's `other_notices_have_a_cause` | A table's notice to a join on measured time may begin earlier by the query's lag, since it is in stamps | No. One such join anywhere in the run gave that lag to the notices of joins on `accepted_at` too, and there was no forgery. Now each name that got the notice must have the lag, and six cases show that |
| `BoundedStepsTest.aDroppedQueryWhoseReplayKeeps...` | Its fourth and fifth starts last 10 s longer, since they now begin with a wait | Yes. It has as many crashes, the same 4 s of work before each, and the same assertion |
| `SinksRoomTest.anAlarmIsRefusedBy...` | It has failed at its last step but one since d68fe1e3, and is marked as XF11 | No, as for any open bug. Its last assertion does not run |
| `OldCountersTest` | Its producer has an id. With none, its replay just after a restart now counts as shared, and all its windows are marked. The old workload now runs too, marked as XZ16 | The same |
| Python's `test_a_try_that_is_still_sending_is_not_given_up` | It counts the tries before the producer closes, since closing sends a request | No, since a close that sent the rows again would have passed. It now checks that no later request has a body |
| Python's `test_a_late_notice_before_any_window_is_saved` | A cursor of 0 must now be saved | Yes |
| `FrozenStoreTest` | A wait parks, and does not yield | Yes |
| `CommandsTest`, `WideSubscriptionTest`, and the 40,000 alarms of `SinksOnAClusterTest` | They pass over `delayed` notices, which alerts and alarms on records now get in a long stall | Yes, of all else. No test of real nodes can say that such a notice is needless, so `QuietWhenHealthy` and `ToldOfStalls` do |

## Changed to hold while nodes stand still

The second model made these, for the reasons in [their bug's file](../bugs/0.7.0-tests-fail-when-nodes-stand-still.md). They have had no independent reading. No expected value changed.

| Check | Change |
|---|---|
| Each test that uses `CommandsTest.run` with a `--url` | `delayed` notices and a command's notes on waiting are left out. The timeout is 120 s unless one is named. A refusal that an unanswered try has put in doubt is asked for again |
| `SinksOnAClusterTest.theManualsExamplePages...` | Its webhook refuses the raise twice, and not the first two posts. The first post that is no `delayed` notice must be the raise |
| `ExamplesTest`, `WideSubscriptionTest`, and what `psql` prints | `delayed` notices are left out |
| `PostgresClientsTest`, `PostgresAnswersTest`, `SelectedMarksTest` | So they are of JDBC's warnings. The others keep their order |
| `InfluxClientTest`, `SecureClusterTest`, `WideSubscriptionTest` | A request that gets 503 is sent again |
| `CommandsTest`, `UpgradeTest`, `InitTest`, `SecureClusterTest` | `status` and `/v1/ready` are asked again while they say "not ready", or no node has replied |
| The console's `an alarm that backfills holds up no other` | It waits until the list is not stale, while the backfill still lasts |
| The console's `a sink shows on the overview` | Its receiver begins to refuse once the sink has been seen running, since a `delayed` notice is a post too |
| The chart's probes in `test_deploy.py` | Each may take 60 s, and not 5 s |
| Kafka's connectors, and the commands that `ResumingTest` starts as processes | Their timeout is 120 s unless one is named |
| `KafkaOutTest`, the two cases of a query that is long gone | They wait for the export's note of the query's end before they fence it |

## Changed in the work on speed

| Check | Change | As strict? |
|---|---|---|
| The simulator's calm after its faults | Its operator first declares lost the nodes that it had drained and then killed. Seeds 1000007, 2000008 and 7000007 had failed `Prompt` at e4ded8e5, by windows that waited about 0.5 s for such a node's producers | The bound is the same, and the kill stays among the faults. A model that did not write it agrees that the manual asks for that step. The calm no longer covers a cluster that is left waiting |
| `RobbedHostsTest` | A window is on time while any one replica is paused, where it was while any two were. The two cases of second feeds went, with `SecondFeedTest` | No. [Those races were deleted](../the-storm-on-fleets.md#each-race-alone) |
| `WindowAlarmTest`, `NewAlarmsTest`, `LostEndTest`, `RandomStack`, `SourceLossesTest`, `MeaningSqlTest` | Alarms that could never clear say `CLEAR WHEN FALSE`, one loses a `PER` that is now refused, and one notice became a refusal | Not read by another |
| The simulator's layered alarm | It reads `n + 0 * ids`, so that its reference need not know of empty rows | No random seed now meets an alarm's empty row. `LayeredAlarmsTest` and one test of a restart do |
| `EarlierRowsTest`, `CountedOrToldTest` | With the new lanes, one row is sent 600 ms later and not 400, and one case gets an explicit replacement where its dice no longer draw one | Not read by another |
| `ManyStreamsTest` | It passes, and has lost its mark | Real nodes with no CPU to spare still recover slowly, and no test shows that |
