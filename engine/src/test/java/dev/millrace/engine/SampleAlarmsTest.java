package dev.millrace.engine;

import static dev.millrace.engine.AlarmRig.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Alarms on public recordings, which {@code journal/alarms.md} credits. They are skipped unless MILLRACE_SAMPLES names their folder. */
class SampleAlarmsTest {
    @Test
    void findsTheSagThatThePhasorRecordingFlags() throws IOException {
        List<String[]> lines = linesOf("lbnl-pmu-b90-sag.csv", ",");
        long first = millisOf(lines.get(0));
        List<String[]> flagged =
                lines.stream().filter(line -> line[22].equals("True")).toList();
        long began = millisOf(flagged.get(0)) - first;
        long ended = millisOf(lines.get(lines.indexOf(flagged.get(flagged.size() - 1)) + 1)) - first;

        AlarmRig rig = new AlarmRig(
                "ts TIMESTAMP, v DOUBLE, WATERMARK FOR ts AS ts",
                "ON s RAISE WHEN v < 0.9 * 277 FOR 50 MILLISECONDS REPORT ROUND(v)");
        rig.send(
                10_000,
                lines.stream()
                        .map(line -> row(AlarmRig.START + millisOf(line) - first, Double.valueOf(line[12])))
                        .toArray(Object[][]::new));
        assertThat(rig.changesBy(10_001))
                .containsExactly(
                        "raised %d %d 163.0".formatted(began + 50, began),
                        "cleared %d %d 274.0".formatted(ended, ended));
    }

    @Test
    void aClearingBandCutsTheHouseholdsAlarmsFrom357To104() throws IOException {
        assertThat(raisesInHousehold("")).isEqualTo(357);
        assertThat(raisesInHousehold(" CLEAR WHEN v < 243")).isEqualTo(104);
    }

    private static long raisesInHousehold(String clear) throws IOException {
        AlarmRig rig = new AlarmRig("v DOUBLE", "ON s RAISE WHEN v > 245" + clear);
        rig.send(
                0,
                linesOf("uci-household-power.txt", ";").stream()
                        .map(line -> new Object[] {line[4].equals("?") ? null : Double.valueOf(line[4])})
                        .toArray(Object[][]::new));
        return rig.changesBy(1).stream()
                .filter(change -> change.startsWith("raised"))
                .count();
    }

    private static long millisOf(String[] line) {
        return Long.parseLong(line[0]) / 1_000_000;
    }

    private static List<String[]> linesOf(String name, String separator) throws IOException {
        Path file = Path.of(System.getenv().getOrDefault("MILLRACE_SAMPLES", "samples"), name);
        assumeTrue(Files.exists(file));
        return Files.readAllLines(file).stream()
                .skip(1)
                .map(line -> line.split(separator, -1))
                .toList();
    }
}
