package dev.millrace.engine;

import static dev.millrace.engine.AlarmRig.START;
import static dev.millrace.engine.AlarmRig.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Readings that are on time, but come after a newer one of their key. */
class SkippedReadingsTest {
    private static final String LIVE =
            "ts TIMESTAMP, k INT, v DOUBLE, WATERMARK FOR ts AS accepted_at - INTERVAL '1' MINUTE";
    private static final String REPLAYED = LIVE.replace("accepted_at", "ts");
    private static final String BAND = "RAISE WHEN v < 207 CLEAR WHEN v > 212";
    private static final String HELD = "RAISE WHEN v < 207 FOR 3 SECONDS CLEAR WHEN v > 212 FOR 2 SECONDS";
    private static final String SILENT = "TIMED BY ts RAISE WHEN SILENT FOR 3 SECONDS";

    /** Each reading is a second and a voltage, and has a request of its own. The last is out of order. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            band   | 5:230 4:190             | true
            band   | 5:230 4:230             | false
            band   | 5:230 4:210             | false
            band   | 1:190 5:190 4:230       | true
            band   | 1:190 5:190 4:210       | false
            band   | 1:190 5:190 4:190       | false
            band   | 5:190 4:190             | true
            band   | 1:190 3:190 5:230 2:230 | true
            band   | 1:190 2:230 5:230 4:230 | false
            held   | 1:190 3:190 2:230       | true
            held   | 1:190 3:190 2:190       | false
            held   | 2:190 3:190 1:190       | true
            held   | 0:190 6:190 5:230       | true
            held   | 0:190 6:190 5:190       | false
            silent | 1:0 3:0 2:0             | false
            silent | 2:0 1:0                 | false
            silent | 1:0 6:0 3:0             | true
            silent | 6:0 1:0                 | true
            silent | 1:0 5:0 7:0 6:0         | false
            """)
    void oneThatCouldHaveChangedItsKeyIsTold(String kind, String readings, boolean isTold) {
        for (String columns : List.of(LIVE, REPLAYED)) {
            AlarmRig rig = rigFor(columns, kind.equals("band") ? BAND : kind.equals("held") ? HELD : SILENT);
            long time = 10_000;
            for (String reading : readings.split(" ", -1)) {
                String[] parts = reading.split(":", -1);
                time += 100;
                rig.restartAt(time)
                        .send(time, row(START + 1000 * Long.parseLong(parts[0]), 1, Double.valueOf(parts[1])));
            }
            assertThat(rig.advanceTo(20_000).lost()).isEqualTo(isTold ? List.of(new Gap(time, time + 1)) : List.of());
        }
    }

    @Test
    void aResultWithOtherChangesIsMarkedInstead() {
        AlarmRig rig = rigFor(LIVE, BAND)
                .send(10_000, row(START + 5000, 1, 230.0))
                .send(10_100, row(START + 4000, 1, 190.0), row(START + 4000, 2, 190.0));

        assertThat(rig.changesBy(20_000)).containsExactly("2 raised 4000 4000 190.0");
        assertThat(rig.marked()).containsExactly(10_101L);
    }

    @Test
    void theLogOfAnEarlierReleaseTellsNothing() {
        AlarmRig rig = rigFor(LIVE, BAND)
                .begin(Edition.SEVENTH, 15_000)
                .send(10_000, row(START + 5000, 1, 230.0))
                .send(10_100, row(START + 4000, 1, 190.0));

        assertThat(rig.advanceTo(20_000).marked()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {BAND, HELD, SILENT})
    void aRunThatTellsNothingHasTheChangesOfTheSortedReadings(String rule) {
        Random random = new Random(1);
        int untold = 0;
        for (int round = 0; round < 400; round++) {
            List<Object[]> readings = new ArrayList<>();
            double level = 230;
            for (long stamp = 0; readings.size() < 10; stamp += random.nextInt(1, 2200)) {
                level = random.nextInt(4) == 0 ? 190 + 20 * random.nextInt(3) : level;
                readings.add(row(START + stamp, 1, level));
            }
            AlarmRig sorted = sendEach(readings, rule);
            Collections.rotate(readings.subList(round % 7, round % 7 + random.nextInt(2, 5)), -1);
            AlarmRig shuffled = sendEach(readings, rule);

            assertThat(sorted.marked()).isEmpty();
            if (shuffled.marked().isEmpty()) {
                untold++;
                assertThat(shuffled.changesBy(200_000)).isEqualTo(sorted.changesBy(200_000));
            }
        }
        assertThat(untold).isBetween(100, 390);
    }

    private static AlarmRig sendEach(List<Object[]> readings, String rule) {
        AlarmRig rig = rigFor(LIVE, rule);
        for (int i = 0; i < readings.size(); i++) {
            rig.send(30_000 + 100L * i, readings.get(i));
        }
        return rig.advanceTo(200_000);
    }

    private static AlarmRig rigFor(String columns, String rule) {
        return new AlarmRig(columns, "ON s PER k " + rule).moveWatermark(1, -60_000);
    }
}
