package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code run} on public recordings, exactly as they were published. Skipped unless MILLRACE_SAMPLES names their folder. */
class SampleFilesTest {
    private static final String HOUSEHOLD = """
            CREATE STREAM home (ts TIMESTAMP, global_active_power DOUBLE, voltage DOUBLE, sub_metering_3 DOUBLE,
              WATERMARK FOR ts AS ts);
            """;
    private static final String FIGURES =
            "COUNT(*) AS n, COUNT(voltage) AS known, MIN(voltage) AS low, MAX(voltage) AS high,"
                    + " SUM(sub_metering_3) AS wh, AVG(global_active_power) AS kw";

    @TempDir
    Path dir;

    @Test
    void anAlarmFindsTheSagThatThePhasorRecordingFlags() throws IOException {
        String stream =
                "CREATE STREAM pmu (ts TIMESTAMP, l3_mag_vrms DOUBLE, voltage_sag BOOLEAN, WATERMARK FOR ts AS ts);";
        Path file = sample("lbnl-pmu-b90-sag.csv");
        List<String[]> flagged =
                run(stream + "CREATE QUERY flagged AS SELECT ts FROM pmu WHERE voltage_sag", file, "--epoch=ns");
        List<String[]> changes =
                run(stream + "CREATE ALARM sag ON pmu RAISE WHEN l3_mag_vrms < 0.9 * 277", file, "--epoch=ns");
        assertThat(flagged).hasSize(50);
        assertThat(changes).extracting(row -> row[0]).containsExactly("raised", "cleared");
        assertThat(changes.get(0)[1]).isEqualTo(flagged.get(0)[0]);
        // It clears at the next of 120 readings a second.
        assertThat(Duration.between(Instant.parse(flagged.get(49)[0]), Instant.parse(changes.get(1)[1]))
                        .toMillis())
                .isBetween(8L, 9L);
    }

    @Test
    void hysteresisCutsTheRaisesOfAHouseholdsVoltage() throws IOException {
        String alarm = HOUSEHOLD + "CREATE ALARM high ON home RAISE WHEN voltage > 245";
        assertThat(household(alarm)).filteredOn(row -> row[0].equals("raised")).hasSize(357);
        assertThat(household(alarm + " CLEAR WHEN voltage < 243"))
                .filteredOn(row -> row[0].equals("raised"))
                .hasSize(104);
    }

    @Test
    void dailyAndHourlyFiguresEqualDuckDbs() throws IOException, SQLException {
        assertEqualsDuckDb("day", "INTERVAL '1' DAY, 'Europe/Paris'", 12);
        assertEqualsDuckDb("hour", "INTERVAL '1' HOUR", 266);
    }

    private void assertEqualsDuckDb(String unit, String window, int count) throws IOException, SQLException {
        List<String[]> ours = household(HOUSEHOLD + "CREATE QUERY q AS SELECT " + FIGURES + " FROM TUMBLE(home, ts, "
                + window + ") GROUP BY window_end");
        assertThat(ours).hasSize(count);
        String query = "SELECT date_trunc('" + unit + "', \"Date\" + \"Time\")::TIMESTAMP AS start, " + FIGURES
                + " FROM read_csv('" + sample("uci-household-power.txt")
                + "', nullstr = ['?', ''], dateformat = '%d/%m/%Y') GROUP BY 1 ORDER BY 1";
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                ResultSet theirs = duckDb.createStatement().executeQuery(query)) {
            for (String[] row : ours) {
                assertThat(theirs.next()).isTrue();
                assertThat(LocalDateTime.ofInstant(Instant.parse(row[0]), ZoneId.of("Europe/Paris")))
                        .isEqualTo(theirs.getObject(1, LocalDateTime.class));
                for (int figure = 0; figure < 5; figure++) {
                    assertThat(Double.parseDouble(row[3 + figure])).isEqualTo(theirs.getDouble(2 + figure));
                }
                // DuckDB rounds as it adds, and Millrace only at the end.
                assertThat(Double.parseDouble(row[8])).isCloseTo(theirs.getDouble(7), withinPercentage(1e-10));
            }
            assertThat(theirs.next()).isFalse();
        }
    }

    private List<String[]> household(String sql) throws IOException {
        return run(sql, sample("uci-household-power.txt"), "--zone=Europe/Paris", "--null=?");
    }

    private List<String[]> run(String sql, Path file, String... options) throws IOException {
        Path statements = Files.writeString(dir.resolve("q.sql"), sql);
        Stream<String> command = Stream.of("run", statements.toString(), file.toString(), "--as=csv", "--skip-unknown");
        return succeed(Stream.concat(command, Stream.of(options)).toArray(String[]::new))
                .lines()
                .skip(1)
                .map(line -> line.split(",", -1))
                .toList();
    }

    private static Path sample(String name) {
        Path file = Path.of(System.getenv().getOrDefault("MILLRACE_SAMPLES", "samples"), name);
        assumeTrue(Files.exists(file));
        return file;
    }
}
