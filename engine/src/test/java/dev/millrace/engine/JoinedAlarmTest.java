package dev.millrace.engine;

import static dev.millrace.engine.AlarmRig.START;
import static dev.millrace.engine.AlarmRig.row;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys that a table change takes out of an alarm's filter. */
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

    private static AlarmRig withMeters(String columns, String definition) {
        return new AlarmRig(columns, definition).write(0, "UPSERT INTO meters VALUES (1, 7, TRUE), (2, 7, TRUE)");
    }
}
