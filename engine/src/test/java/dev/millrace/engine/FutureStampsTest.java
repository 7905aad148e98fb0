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

/** A key of DISTINCT ON that is sent a stamp from the future. */
class FutureStampsTest {
    private static final String PLAIN = "ts TIMESTAMP, k VARCHAR, v DOUBLE";
    private static final String LIVE = PLAIN + ", WATERMARK FOR ts AS accepted_at - INTERVAL '10' SECOND";
    private static final String REPLAYED = PLAIN + ", WATERMARK FOR ts AS ts - INTERVAL '10' SECOND";
    private static final String LATEST = "SELECT DISTINCT ON (k) k, v FROM s ORDER BY k, ts DESC";
    private static final long YEAR = 365 * 86_400_000L;

    @ParameterizedTest
    @ValueSource(strings = {LIVE, REPLAYED})
    void theNextGoodReadingWinsAndAnOlderOneDoesNot(String columns) {
        AlarmRig rig = new AlarmRig(columns, LATEST)
                .send(1000, reading(1000, 1))
                .send(2000, reading(YEAR, 2))
                .restartAt(2500)
                .send(3000, reading(500, 3));
        assertThat(rig.latestBy(3500)).containsExactly(2.0);

        assertThat(rig.send(4000, reading(1500, 4)).latestBy(4500)).containsExactly(4.0);
    }

    @Test
    void thatHoldsThoughTheClockHasNearlyReachedTheWrongStamp() {
        AlarmRig rig = new AlarmRig(LIVE, LATEST).send(0, reading(930_000, 1)).send(900_000, reading(900_000, 2));

        assertThat(rig.latestBy(901_000)).containsExactly(2.0);
    }

    @Test
    void aMeterWhoseClockStaysWrongShowsWhatItSentLast() {
        AlarmRig rig = new AlarmRig(LIVE, LATEST)
                .send(1000, reading(1000, 1))
                .send(2000, reading(2 * YEAR, 2))
                .send(3000, reading(YEAR, 3));

        assertThat(rig.latestBy(4000)).containsExactly(3.0);
    }

    @Test
    void aKeyThatWasFrozenBeforeTheUpgradeThaws() {
        AlarmRig rig = new AlarmRig(LIVE, LATEST)
                .begin(Edition.SEVENTH, 3000)
                .send(1000, reading(YEAR, 1))
                .send(2000, reading(2000, 2))
                .restartAt(2500)
                .send(3500, row(null, "a long name of a key", 3.0));
        assertThat(rig.latestBy(3600)).containsExactly(1.0);

        assertThat(rig.send(4000, reading(4000, 4)).latestBy(5000)).containsExactly(4.0);
    }

    /** It may be a forecast, or the end of a real hole in the data. */
    @ParameterizedTest
    @ValueSource(strings = {PLAIN, REPLAYED})
    void aTimeThatIsNotKnownToBeWrongStaysAndSaysWhatItHides(String columns) {
        long ahead = columns.equals(PLAIN) ? YEAR : 900_000;
        AlarmRig rig = new AlarmRig(columns, LATEST).moveWatermark(1, 0).send(1_000_000, reading(ahead, 1));
        assertThat(rig.send(1_001_000, reading(ahead - 1, 2)).latestBy(1_002_000))
                .containsExactly(1.0);

        rig.send(1_003_000, reading(3000, 3)).restartAt(1_004_000);
        assertThat(rig.latestBy(1_005_000)).containsExactly(1.0, "hides");
        assertThat(rig.send(1_006_000, reading(ahead, 4)).latestBy(1_007_000)).containsExactly(4.0);
    }

    @Test
    void readingsThatAreOnlyOutOfOrderSayNothing() {
        for (String columns : List.of(PLAIN, LIVE, REPLAYED)) {
            AlarmRig rig = new AlarmRig(columns, LATEST)
                    .moveWatermark(1, 0)
                    .send(5000, reading(6000, 1))
                    .send(6000, reading(4000, 2));
            assertThat(rig.latestBy(7000)).containsExactly(1.0);
        }
    }

    /** "hides" is the notice. A far leap shows at the next record, and any other at the second. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            100 4294967295 101             | 4294967295 | true
            1800000000 2100000000 1800000001 1800000002 | 2100000000 | true
            65535 0                        | 65535      | true
            50 1 2                         | 50         | true
            50 1 2 51                      | 51         | false
            1 3 2                          | 3          | false
            3 2 2 1 0                      | 3          | false
            1 3 2 5 4                      | 5          | false
            """)
    void anIntegerThatKeepsItsKeyFromGoingOnSaysSo(String numbers, double kept, boolean hides) {
        AlarmRig rig = new AlarmRig("n BIGINT, k VARCHAR, v DOUBLE", LATEST.replace("ts", "n"));
        long at = 0;
        for (String number : numbers.split(" ", -1)) {
            at += 1000;
            rig.send(at, row(Long.valueOf(number), "a long name of a key", Double.valueOf(number)))
                    .restartAt(at + 500);
        }
        assertThat(rig.latestBy(at + 1000)).isEqualTo(hides ? List.of(kept, "hides") : List.of(kept));
    }

    private static Object[] reading(long stamp, double value) {
        return row(START + stamp, "a long name of a key", value);
    }
}
