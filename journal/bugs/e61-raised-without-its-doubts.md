# E61: `SELECT ... FROM RAISED(a)` said that nothing was raised while the alarm held back

**Found by** an independent tester of the clients. After a pause of 2.5 s a feeder's load went to 0. `GET /v1/alarms` gave `held_back: 1`, and psql gave no rows and no notice.

**Cause.** The scan took only the rows of the answer, and dropped its `gap` and `held_back`. The console showed a reading's `gap` only on rows, so not at all if there were none.

**Fix.** Each gives a notice, as a `lost` line does for windows. A column would not do, since the answer may have no row. The console warns of a gap with no row. It already shows holding back, among the cluster's problems.

**Tests.** `ProtocolTest.anAlarmThatMayLackKeysGivesANoticeThoughNoneIsRaised`, and a case in the console's `figures.test.js`. Both fail without the fix. It cost nothing.
