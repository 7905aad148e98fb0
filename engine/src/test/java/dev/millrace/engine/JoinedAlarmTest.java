package dev.millrace.engine;

import static dev.millrace.engine.AlarmRig.START;
import static dev.millrace.engine.AlarmRig.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Edition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys that a table change takes out of an alarm's filter, and holds whose limit it changes. */
class JoinedAlarmTest {
    private static final String COLUMNS = "k INT, v DOUBLE";
    private static final String JOIN = " JOIN meters USING (k) PER k WHERE live RAISE WHEN ";
    private static final String REASON = "a table change took the key out of the alarm's filter";
    private static final String RETIRE = "UPDATE meters SET live = FALSE WHERE k = 1";

    @ParameterizedTest
    @ValueSource(strings = {RETIRE, "DELETE FROM meters WHERE k = 1"})
    void aRaisedKeyIsClearedWithTheReason(String change) {
        AlarmRig rig = withMeters(COLUMNS, "ON s" + JOIN + "v > 5")
                .send(100, row(1, 9.0), row(2, 9.0))
                .restartAt(200)
                .write(300, "UPDATE meters SET feeder = 8 WHERE k = 2")
                .write(500, change);
        assertThat(rig.changesBy(900))
                .containsExactly(
                        "1 raised 100 100 9.0 null", "2 raised 100 100 9.0 null", "1 cleared 499 499 null " + REASON);
        assertThat(rig.raised()).hasSize(1);
    }

    @Test
    void soIsAKeyWithAJoinedPartThatChanges() {
        AlarmRig rig = withMeters(COLUMNS, "ON s JOIN meters USING (k) PER k, feeder RAISE WHEN v > 5")
                .send(100, row(1, 9.0), row(2, 9.0))
                .write(500, "UPDATE meters SET feeder = 8 WHERE k = 1");
        assertThat(rig.changesBy(900)).hasSize(3).endsWith("1 7 cleared 499 499 null " + REASON);
    }

    @Test
    void aKeyThatHasLeftIsNotRaisedByItsTimer() {
        for (String rule : new String[] {"v > 5 FOR 1 SECOND", "SILENT FOR 1 SECOND"}) {
            AlarmRig rig = withMeters(COLUMNS, "ON s" + JOIN + rule)
                    .send(100, row(1, 9.0), row(2, 9.0))
                    .write(500, RETIRE)
                    .write(2000, "DELETE FROM meters WHERE k = 2");
            assertThat(rig.changesBy(5000))
                    .satisfiesExactly(
                            raise -> assertThat(raise).startsWith("2 raised 1100 100"),
                            clear -> assertThat(clear)
                                    .startsWith("2 cleared 1999")
                                    .endsWith(REASON));
        }
    }

    @Test
    void theRowsLeftInASlidingWindowDoNotRaiseItAgain() {
        AlarmRig rig = withMeters(
                        COLUMNS,
                        "ON HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '9' SECOND)" + JOIN + "MAX(v) > 5")
                .send(10_000, row(1, 9.0))
                .write(12_500, RETIRE);
        assertThat(rig.changesBy(30_000))
                .containsExactly("1 raised 11000 11000 9.0 null", "1 cleared 13000 13000 null " + REASON);
    }

    @Test
    void aMeasuredWindowGoesByTheTableWhenItCloses() {
        AlarmRig rig = withMeters(
                        "ts TIMESTAMP, k INT, v DOUBLE, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND",
                        "ON TUMBLE(s, ts, INTERVAL '1' SECOND)" + JOIN + "MAX(v) > 5")
                .send(100, row(START + 100, 1, 9.0))
                .restartAt(8000)
                .write(12_500, RETIRE);
        assertThat(rig.changesBy(30_000))
                .containsExactly("1 raised 1000 1000 9.0 null", "1 cleared 11000 11000 null " + REASON);
    }

    @Test
    void aKeyThatStuckUnderTheOldRulesClearsWhenTheyChange() {
        AlarmRig rig = withMeters(COLUMNS, "ON s" + JOIN + "v > 5")
                .rulesChangeAt(3000)
                .send(100, row(1, 9.0))
                .write(500, RETIRE)
                .restartAt(1000);
        assertThat(rig.changesBy(9000))
                .containsExactly("1 raised 100 100 9.0 null", "1 cleared 3000 3000 null " + REASON);
    }

    /** The column {@code feeder} stands for a limit. Key 1's is lifted past its reading, and key 2's not so far. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "JOIN meters USING (k) PER k",
                "LEFT JOIN meters USING (k) PER k",
                "JOIN meters ON meters.k = m - 10 PER s.k",
                "JOIN meters one ON one.k = m - 10 JOIN meters ON meters.k = one.k + 0 PER s.k"
            })
    void aHoldIsJudgedAgainWhenItsLimitChanges(String join) {
        for (long restart : new long[] {200, 700}) {
            AlarmRig rig = withMeters(
                            COLUMNS + ", m INT", "ON s " + join + " RAISE WHEN v > meters.feeder FOR 1 SECOND")
                    .send(100, row(1, 9.0, 11), row(2, 9.0, 12))
                    .write(500, "UPSERT INTO meters VALUES (1, 10, TRUE), (2, 8, TRUE)")
                    .restartAt(restart)
                    .write(800, "UPDATE meters SET feeder = 7 WHERE k = 1");
            assertThat(rig.changesBy(5000)).singleElement().asString().startsWith("2 raised 1100 100 9.0 8");
        }
    }

    @Test
    void soIsOneThatWouldClearItsKey() {
        AlarmRig rig = withMeters(COLUMNS, "ON s" + JOIN + "v > 50 CLEAR WHEN v < feeder FOR 1 SECOND")
                .send(100, row(1, 99.0))
                .send(200, row(1, 5.0))
                .write(500, "UPDATE meters SET feeder = 3 WHERE k = 1");
        assertThat(rig.changesBy(5000)).singleElement().asString().startsWith("1 raised");
    }

    /** The hold is over at 1,100, and the watermark passes that at 3,100. */
    @ParameterizedTest
    @CsvSource({"900, 0", "2000, 1"})
    void aLimitThatChangesAfterAHoldOnMeasuredTimeDoesNotUndoIt(long changedAt, int raised) {
        AlarmRig rig = withMeters(
                        COLUMNS + ", ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND",
                        "ON s" + JOIN + "v > feeder FOR 1 SECOND")
                .send(100, row(1, 9.0, AlarmRig.START + 100))
                .write(changedAt, "UPDATE meters SET feeder = 10 WHERE k = 1");
        assertThat(rig.changesBy(9000)).hasSize(raised);
    }

    @Test
    void beforeTheNinthEditionAHoldKeepsItsLimit() {
        AlarmRig rig = withMeters(COLUMNS, "ON s" + JOIN + "v > feeder FOR 1 SECOND")
                .begin(Edition.NINTH, 600)
                .send(100, row(1, 9.0))
                .write(500, "UPDATE meters SET feeder = 10 WHERE k = 1");
        assertThat(rig.changesBy(5000)).hasSize(1);
    }

    private static AlarmRig withMeters(String columns, String definition) {
        return new AlarmRig(columns, definition).write(0, "UPSERT INTO meters VALUES (1, 7, TRUE), (2, 7, TRUE)");
    }
}
