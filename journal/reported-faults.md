# Faults seen in other engines

Users of other stream processors have reported these faults, some of which may since have been fixed there. Each has a test of what
Millrace does instead. `mvn verify` runs them all.

| | Fault | Millrace | Test |
|---|---|---|---|
| 1 | A window closes only on the next record | Time advances with no input | `ReportedTimeFaultsTest.aWindowClosesWithNoFurtherRecord` |
| 2 | One idle partition holds back every window | A watermark waits for no node or producer | `ReportedTimeFaultsTest.anIdleNodeOrProducerHoldsNoWindowBack` |
| 3 | A slow source passes for idle, so windows close early | Silence never moves a watermark that follows the data | `ReportedTimeFaultsTest.aSlowSourceIsNotTakenForAFinishedOne` |
| 4 | Late rows vanish unseen | The ack counts them, and they can be queried | `ReportedTimeFaultsTest.lateRowsAreCountedOnEveryReplyAndCanBeQueried` |
| 5 | One fast device clock makes all later rows late | [Stamps far ahead](../docs/time.md#wrong-clocks) move nothing | `ReportedTimeFaultsTest.aFastClockMakesNoLiveRowLate`, `ReportedTimeFaultsTest.aWrongClockMakesNoReplayedRowLate` |
| 6 | A row that is late for only some hops corrupts the sum | It counts in all its windows or in none | `ReportedTimeFaultsTest.aRowCountsInAllItsHopsOrInNone` |
| 7 | A size of 20 minutes with a slide of 15 stops the server | It works, and too many slides in a size are refused | `ReportedTimeFaultsTest.aSizeNeedNotBeAMultipleOfTheSlide`, `SqlLimitsTest.windows` |
| 8 | Days always start at midnight in UTC | A window takes a zone | `ReportedTimeFaultsTest.daysInAZoneHave23And25Hours` |
| 9 | A sliding average of 1 and 1 is 0.5 after a huge value leaves | Sums are exact | `AggregatesTest.aHugeValueLeavesNoTraceOnceItHasLeftTheWindow` |
| 10 | `AVG` of nothing is 0.0 | It is NULL, and raises no alarm | `AggregatesTest.anAggregateOfNothingIsNullAndRaisesNoLowVoltageAlarm` |
| 11 | One bad value stops a view for good | It gives NULL, and is counted | `AggregatesTest.aBadValueGivesNullIsCountedAndStopsNothing` |
| 12 | A sender waits for its slowest receiver | Work goes to the quick ones | `ReportedClusterFaultsTest.aSenderDoesNotWaitForItsSlowestReceiver` |
| 13 | After a restart, a view takes in rows older than itself | A query's start is stored with it | `ReportedClusterFaultsTest.aRestartGivesAQueryNoRowOlderThanItself` |
| 14 | Rows are tripled after a full restart | Replay repeats no result | `ReportedClusterFaultsTest.fullRestartsRepeatNoRow` |
| 15 | Each query costs threads, so a cluster stops at a few dozen | No query or subscription has a thread | `ReportedClusterFaultsTest.oneSmallNodeServesThousandsOfQueriesAndSubscribers` |
| 16 | A subscriber that reconnects misses rows | It resumes by cursor, or is told that the rows expired | `ReportedClusterFaultsTest.aSubscriberThatReturnsGetsWhatItMissedOrIsToldThatItExpired` |
| 17 | Joins give NULL while the table loads | A record waits for the table as of its own time | `TablesTest.aJoinWaitsForATableThatIsStillLoading` |
| 18 | An empty window never fires, so a dead sensor goes unseen | [Silence alarms](../docs/cookbook.md#a-dead-feeder) | `AlarmTest.aDeadSensorIsSeenWithNoFurtherInput` |
| 19 | Alerts flap at the threshold | [Separate conditions](../docs/cookbook.md#a-voltage-sag) raise and clear | `AlarmTest.aValueThatWobblesAroundTheThresholdDoesNotFlap` |
