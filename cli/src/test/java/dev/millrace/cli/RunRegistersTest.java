package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** INCREASE in {@code run}, over registers that are read on each quarter of an hour. */
class RunRegistersTest {
    private static final long START = 1_782_864_000_000L;
    private static final long QUARTER = 900_000;
    private static final long HOUR = 4 * QUARTER;
    private static final int HOURS = 12;
    private static final String STREAM = "CREATE STREAM r (ts TIMESTAMP, k INT, wh BIGINT, WATERMARK FOR ts AS ts);";
    private static final String HOURLY =
            " AS SELECT INCREASE(wh) AS wh FROM TUMBLE(r, ts, INTERVAL '1' HOUR) GROUP BY window_end, k";

    enum Fault {
        NONE,
        READS_HIGH,
        READS_LOW,
        READS_ZERO,
        FALLS_BACK,
        WRAPS,
        NEW_METER,
        OLDER_METER
    }

    @TempDir
    Path dir;

    /** The fault begins at each reading in turn, so also at each place in a window. A wrong reading lasts for one to six. */
    @ParameterizedTest
    @EnumSource
    void eachHourHasItsTrueUseOrTheMark(Fault fault) throws IOException {
        Random random = new Random(fault.name().hashCode());
        for (int from = 4; from < 16; from++) {
            long[] truth = LongStream.iterate(60_000, level -> level + 5 + random.nextInt(20))
                    .limit(4 * HOURS + 1)
                    .toArray();
            long[] shown = withFault(truth, fault, from, from + 1 + random.nextInt(6));
            List<JsonNode> lines = run("CREATE QUERY q" + HOURLY, shown);
            int marks = 0;
            for (int hour = 0; hour < HOURS; hour++) {
                JsonNode line = lines.get(hour);
                assertThat(line.get("window_end").asLong()).isEqualTo(START + (hour + 1) * HOUR);
                assertThat(line.has("partial")).isFalse();
                if (line.has("gap")) {
                    marks++;
                } else {
                    assertThat(line.at("/rows/0/wh").asLong())
                            .as("hour %d, with the fault from reading %d", hour, from)
                            .isEqualTo(truth[4 * hour + 4] - truth[4 * hour]);
                }
            }
            assertThat(marks).isBetween(fault == Fault.NONE ? 0 : 1, fault == Fault.NONE ? 0 : 3);
        }
    }

    /** The register is a DOUBLE. An hour is shown as its use, or as ! if it has the mark. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a misread digit      | 7310 7311 7312 7313 7314 7615 7316 7317 7318 7319 7320 7321 7322 7323 7324 7325 7326 | 4.0 ! 4.0 4.0
            a power cut          | 200 201 202 203 204 205 206 207 195 196 197 198 199 200 201 202 203 204 205 206 207  | 4.0 ! 4.0 4.0 4.0
            a wrap at 16 bits    | 43000 46000 49000 52000 55000 58000 61000 64000 1464 4464 7464 10464 13464           | 12000.0 ! 12000.0
            zeros for two hours  | 610 610.25 610.5 610.75 0 0 0 0 0 0 0 0 613 613.25 613.5 613.75 614                  | ! ! ! 1.0
            """)
    void faultsThatMetersAreKnownToHaveAreMarked(String name, String readings, String hours) throws IOException {
        List<JsonNode> lines =
                run(STREAM.replace("BIGINT", "DOUBLE") + "CREATE QUERY q" + HOURLY, List.of(readings.split(" ")));
        assertThat(lines.stream().filter(line -> !line.has("partial")))
                .map(line -> line.has("gap") ? "!" : line.at("/rows/0/wh").asText())
                .containsExactly(hours.split(" "));
    }

    @Test
    void aMarkReachesEveryLayerAndAlarm() throws IOException {
        String sql = "CREATE QUERY busy" + HOURLY + " HAVING wh > 0; CREATE QUERY passed AS SELECT * FROM busy;"
                + "CREATE QUERY total AS SELECT SUM(wh) AS wh FROM TUMBLE(passed, window_end, INTERVAL '3' HOUR) GROUP BY window_end;"
                + "CREATE ALARM high ON TUMBLE(r, ts, INTERVAL '1' HOUR) PER k RAISE WHEN INCREASE(wh) > 50";
        long[] levels = {9100, 9101, 9102, 9103, 9104, 4000, 4100, 4101, 4102, 4103, 4104, 4105, 4106};
        List<JsonNode> lines = run(sql, levels);
        assertThat(lines.stream().filter(line -> line.has("lost")))
                .allMatch(line -> line.at("/lost/from").asLong() == START + HOUR
                        && line.at("/lost/to").asLong() == START + 2 * HOUR)
                .map(line -> line.get("query").asText())
                .containsExactlyInAnyOrder("busy", "passed", "high");
        assertThat(lines.stream().filter(line -> line.get("query").asText().equals("total")))
                .singleElement()
                .matches(line -> line.has("gap") && line.at("/rows/0/wh").asLong() == 8);

        assertThat(CommandsTest.run(
                                "run",
                                dir.resolve("q.sql").toString(),
                                dir.resolve("r.csv").toString())
                        .err())
                .contains("high: windows with a gap: 1, ending at 2026-07-01T02:00:00.000Z (no rows)")
                .contains("total: windows with a gap: 1, ending at 2026-07-01T03:00:00.000Z");
    }

    private static long[] withFault(long[] truth, Fault fault, int from, int until) {
        long[] shown = truth.clone();
        for (int at = from; at < truth.length; at++) {
            boolean lasts = at < until;
            shown[at] = switch (fault) {
                case NONE -> truth[at];
                case READS_HIGH -> truth[at] + (lasts ? 3_000 : 0);
                case READS_LOW -> truth[at] - (lasts ? 100 : 0);
                case READS_ZERO -> lasts ? 0 : truth[at];
                case FALLS_BACK -> truth[at] - 200;
                case WRAPS -> truth[at] - truth[from] + 2;
                case NEW_METER -> truth[at] - truth[from];
                case OLDER_METER -> truth[at] + 20_000;
            };
        }
        return shown;
    }

    private List<JsonNode> run(String queries, long[] levels) throws IOException {
        return run(
                STREAM + queries, LongStream.of(levels).mapToObj(Long::toString).toList());
    }

    private List<JsonNode> run(String statements, List<String> levels) throws IOException {
        Path sql = Files.writeString(dir.resolve("q.sql"), statements);
        Path csv = Files.writeString(
                dir.resolve("r.csv"),
                IntStream.range(0, levels.size())
                        .mapToObj(at -> (START + at * QUARTER) + ",1," + levels.get(at) + "\n")
                        .collect(Collectors.joining("", "ts,k,wh\n", "")));
        List<JsonNode> lines = new ArrayList<>();
        for (String line :
                succeed("run", sql.toString(), csv.toString(), "--json").lines().toList()) {
            lines.add(new ObjectMapper().readTree(line));
        }
        return lines;
    }
}
