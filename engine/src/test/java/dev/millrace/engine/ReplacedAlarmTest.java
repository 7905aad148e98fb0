package dev.millrace.engine;

import static dev.millrace.engine.AlarmRig.START;
import static dev.millrace.engine.AlarmRig.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Edition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the holds that are running when an alarm gets another rule. */
class ReplacedAlarmTest {
    private static final String PLAIN = "ts TIMESTAMP, k INT, v DOUBLE";
    private static final String LIVE = PLAIN + ", WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND";
    private static final String REPLAYED = LIVE.replace("accepted_at", "ts");
    private static final String ON = "ON s PER k RAISE WHEN ";

    /** The key's only reading is 200, at 1 s. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            v<207 FOR 8 SECONDS                        | 1 raised 9000 1000 200.0
            v < 207 FOR 20 SECONDS                     | 1 raised 21000 1000 200.0
            v < 207 FOR 1 SECOND                       | 1 raised 2000 1000 200.0
            v < 207                                    | 1 raised 1000 1000 200.0
            v < 201 FOR 8 SECONDS                      | 1 raised 9000 1000 200.0
            v < 207 FOR 8 SECONDS REPORT v / 2 AS half | 1 raised 9000 1000 100.0
            v < 200 FOR 8 SECONDS                      |
            """)
    void aPendingRaiseHappensIfItsReadingMeetsTheNewRule(String rule, String change) {
        for (String columns : List.of(PLAIN, LIVE, REPLAYED)) {
            AlarmRig rig = new AlarmRig(columns, ON + "v < 207 FOR 8 SECONDS")
                    .send(1000, reading(1000, 200))
                    .moveWatermark(4000, 3000)
                    .restartAt(4500)
                    .replace(5000, ON + rule);
            assertThat(rig.changesBy(5000)).isEmpty();

            rig.restartAt(5001).moveWatermark(40_000, 30_000);
            assertThat(rig.changesBy(50_000)).isEqualTo(change == null ? List.of() : List.of(change));
            assertThat(rig.marked()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"207, 220, 2", "207, 235, 1", "240, 212, 1"})
    void soDoesAPendingClear(int raises, int clears, int changes) {
        String rule = ON + "v < %d CLEAR WHEN v > %d FOR 8 SECONDS";
        AlarmRig rig = new AlarmRig(PLAIN, rule.formatted(207, 212))
                .send(0, reading(0, 200))
                .send(1000, reading(1000, 230))
                .advanceTo(5000)
                .replace(5000, rule.formatted(raises, clears));

        assertThat(rig.changesBy(50_000))
                .isEqualTo(List.of("1 raised 0 0 200.0", "1 cleared 9000 1000 230.0")
                        .subList(0, changes));
    }

    @ParameterizedTest
    @ValueSource(strings = {"accepted_at", "ts"})
    void aHoldOnWindowsGoesOnAndTheNewRuleJudgesItsNextWindows(String time) {
        String rule = "ON TUMBLE(s, " + time + ", INTERVAL '1' SECOND) PER k RAISE WHEN AVG(v) < %d FOR 4 SECONDS";
        for (int threshold : new int[] {205, 195}) {
            AlarmRig rig = new AlarmRig(LIVE, rule.formatted(207));
            for (long stamp = 0; stamp < 5000; stamp += 1000) {
                rig.send(stamp, reading(stamp, 200));
                if (stamp == 3000) {
                    rig.replace(3500, rule.formatted(threshold));
                }
            }
            assertThat(rig.changesBy(50_000))
                    .isEqualTo(threshold > 200 ? List.of("1 raised 5000 1000 200.0") : List.of());
        }
    }

    @Test
    void aHoldFromBeforeTheUpgradeHasNoReadingToJudgeAndIsMarked() {
        AlarmRig rig = replacedAfter(2000);

        assertThat(rig.changesBy(50_000)).containsExactly("1 raised 10000 1000 200.0");
        assertThat(rig.marked()).containsExactly(10_001L);
    }

    @Test
    void theLogOfAnEarlierReleaseStillBreaksItsHolds() {
        assertThat(replacedAfter(6000).changesBy(50_000)).isEmpty();
    }

    private static AlarmRig replacedAfter(long upgrade) {
        return new AlarmRig(PLAIN, ON + "v < 207 FOR 8 SECONDS")
                .begin(Edition.SEVENTH, upgrade)
                .send(1000, reading(1000, 200))
                .advanceTo(5000)
                .replace(5000, ON + "v < 207 FOR 9 SECONDS");
    }

    private static Object[] reading(long stamp, double voltage) {
        return row(START + stamp, 1, voltage);
    }
}
