package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When {@code run} takes a table's rows, and records with no time, to arrive. */
class RunTimesTest {
    private static final String SOURCES =
            "CREATE STREAM r (ts TIMESTAMP, k INT%s); CREATE TABLE prices (k INT PRIMARY KEY, price INT);";
    private static final String HOURLY_BILL = SOURCES.formatted("")
            + "CREATE QUERY q AS SELECT SUM(price) AS bill FROM TUMBLE(r, accepted_at, INTERVAL '1' HOUR) JOIN prices USING (k) GROUP BY window_end;";

    /** Of key 1, at 20 and 40 minutes past each of the hours 0 to 2. */
    private static final String READINGS = IntStream.range(0, 6)
            .mapToObj(half -> "2026-03-01T0%d:%d:00Z,1\n".formatted(half / 2, 20 + 20 * (half % 2)))
            .collect(Collectors.joining("", "ts,k\n", ""));

    @TempDir
    Path dir;

    @Test
    void aTablesRowWithNoTimeHoldsFromTheStartWhereverItStands() throws IOException {
        String change = "1,7,2026-03-01T02:00:00Z\n";
        for (String prices : List.of("1,5,\n" + change, change + "1,5,\n")) {
            assertThat(lastColumn(HOURLY_BILL, READINGS, prices)).containsExactly("10", "10", "14");
        }
    }

    @Test
    void aChangeHoldsForAStampOfItsInstantButNotForARecordThatAClusterAcceptedWithIt() throws IOException {
        String prices = "1,5,\n1,70,2026-03-01T02:00:00Z\n";
        String times = "2026-03-01T02:00:00Z,1\n2026-03-01T02:00:00.001Z,1\n";

        assertThat(lastColumn(HOURLY_BILL, "ts,k\n" + times, prices)).containsExactly("140");
        assertThat(lastColumn(HOURLY_BILL, "accepted_at,k\n" + times, prices)).containsExactly("75");
    }

    @Test
    void aLogThatDoesNotJoinTheTableChangesNoTie() throws IOException {
        String sql = HOURLY_BILL + "CREATE STREAM other (k INT)";
        String log = "other=" + Files.writeString(dir.resolve("log.csv"), "accepted_at,k\n2026-03-01T02:00:00Z,1\n");

        assertThat(run(sql, "ts,k\n2026-03-01T02:00:00Z,1\n", "1,5,\n1,70,2026-03-01T02:00:00Z\n", log))
                .contains("70");
    }

    @Test
    void twoStreamsThatJoinOneTableEachKeepTheirOwnRuleForATie() throws IOException {
        String sql = SOURCES.formatted("") + """
                CREATE STREAM other (k INT);
                CREATE QUERY by_stamp AS SELECT price FROM r JOIN prices USING (k);
                CREATE QUERY logged AS SELECT price FROM other JOIN prices USING (k)""";
        String log = "other=" + Files.writeString(dir.resolve("log.csv"), "accepted_at,k\n2026-03-01T02:00:00Z,1\n");

        assertThat(run(sql, "ts,k\n2026-03-01T02:00:00Z,1\n", "1,5,\n1,70,2026-03-01T02:00:00Z\n", log)
                        .replaceAll("\\s+", " "))
                .containsPattern("by_stamp[^5]*70")
                .containsPattern("logged[^7]*5");
    }

    @Test
    void aChangeAfterTheLastRecordDoesNotRunTheClockOn() throws IOException {
        String sql = HOURLY_BILL + "CREATE ALARM quiet ON r PER k RAISE WHEN SILENT FOR 2 HOURS";

        String results = run(sql, READINGS, "1,5,\n9,5,2026-06-01T00:00:00Z\n", "--json");

        assertThat(results).isEqualTo(run(sql, READINGS, "1,5,\n", "--json")).doesNotContain("quiet");
    }

    /** The price changes at 01:05, 01:15 and 01:25, and the first reading after the first window's end is at 01:20. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "accepted_at | accepted_at - INTERVAL '10' MINUTE | 1",
                "ts | accepted_at - INTERVAL '10' MINUTE | 2",
                "ts | ts - INTERVAL '10' MINUTE | 3",
                "ts | ts - INTERVAL '30' MINUTE | 4"
            })
    void aTableAfterResultsIsReadAsTheWindowCloses(String column, String watermark, String price) throws IOException {
        String sql = SOURCES.formatted(", WATERMARK FOR ts AS " + watermark)
                + "CREATE QUERY q AS SELECT price FROM (SELECT k FROM TUMBLE(r, " + column
                + ", INTERVAL '1' HOUR) GROUP BY window_end, k) hours JOIN prices USING (k)";
        String prices = """
                1,1,
                1,2,2026-03-01T01:05:00Z
                1,3,2026-03-01T01:15:00Z
                1,4,2026-03-01T01:25:00Z
                1,5,2026-03-01T01:45:00Z
                1,6,2026-06-01T00:00:00Z
                """;

        assertThat(lastColumn(sql, READINGS, prices)).containsExactly(price, "5", "5");
    }

    /** The holds end at 00:30. Key 1's limit is lifted before that, and key 2's after it. */
    @ParameterizedTest
    @CsvSource({"r", "(SELECT DISTINCT * FROM r) once"})
    void aHoldGoesByTheLimitOfItsTimeThoughNoRowComes(String source) throws IOException {
        String sql = SOURCES.formatted(", WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND")
                + "CREATE ALARM q ON " + source
                + " JOIN prices USING (k) PER k RAISE WHEN k > price FOR 30 MINUTES REPORT k AS same";
        String readings = "ts,k\n2026-03-01T00:00:00Z,1\n2026-03-01T00:00:00Z,2\n2026-03-01T02:00:00Z,3\n";
        String prices = "1,0,\n2,0,\n3,9,\n1,9,2026-03-01T00:20:00Z\n2,9,2026-03-01T00:40:00Z\n";

        assertThat(run(sql, readings, prices, "--as=csv").lines().skip(1))
                .singleElement()
                .asString()
                .contains("2,raised,2026-03-01T00:30:00");
    }

    @Test
    void recordsWithNoTimeArriveWithTheOneAboveHoweverFarUpItIs() throws IOException {
        int timeless = 3_000_000;
        String readings = READINGS + ",1\n".repeat(timeless) + "2026-03-01T03:20:00Z,1\n";

        assertThat(lastColumn(HOURLY_BILL, readings, "1,1,\n")).containsExactly("2", "2", "" + (2 + timeless), "1");
    }

    @Test
    void theRowsOfOneLargeRequestMayBeInAnyOrder() throws IOException {
        long hour = 1_600_002_000_000L;
        int meters = 3000;
        String sql = SOURCES.formatted(", WATERMARK FOR ts AS ts")
                + "CREATE QUERY q AS SELECT COUNT(*) AS n FROM TUMBLE(r, ts, INTERVAL '15' MINUTE) GROUP BY window_end";
        String readings = IntStream.range(0, 60 * meters)
                .mapToObj(row -> "2026-03-01T00:00:00Z," + (hour + row % 60 * 60_000L) + "," + row / 60 + "\n")
                .collect(Collectors.joining("", "accepted_at,ts,k\n", ""));

        assertThat(lastColumn(sql, readings, "1,1,\n")).hasSize(4).containsOnly("" + 15 * meters);
    }

    @ParameterizedTest
    @CsvSource({"LAST_VALUE(k), 3", "FIRST_VALUE(k) FILTER (WHERE k > 1), 2"})
    void aRecordWithNoStampKeepsItsPlaceAmongFirstAndLastValues(String value, String expected) throws IOException {
        String sql = SOURCES.formatted(", WATERMARK FOR ts AS ts") + "CREATE QUERY q AS SELECT "
                + value
                + " AS v FROM TUMBLE(r, accepted_at, INTERVAL '1' HOUR) WHERE k < 4 GROUP BY window_end";
        String readings = "ts,k\n2026-03-01T08:00:00Z,1\n,2\n2026-03-01T08:10:00Z,3\n2026-03-01T08:20:00Z,4\n";

        assertThat(lastColumn(sql, readings, "1,1,\n")).containsExactly(expected);
    }

    @Test
    void aHoldOnRaisedKeysEndsIfTheFilesGoOnPastIt() throws IOException {
        for (String follows : List.of("ts", "accepted_at")) {
            String sql = SOURCES.formatted(", WATERMARK FOR ts AS " + follows + " - INTERVAL '1' HOUR")
                    + "CREATE ALARM off ON r PER k RAISE WHEN k = 1 REPORT 0 AS n;"
                    + "CREATE ALARM dark ON RAISED(off) RAISE WHEN COUNT(*) > 0 FOR %d MINUTES REPORT 77777 AS n;";

            assertThat(run(sql.formatted(90), READINGS, "", "--json")).contains("77777");
            assertThat(run(sql.formatted(150), READINGS, "", "--json")).doesNotContain("77777");
        }
    }

    private List<String> lastColumn(String sql, String readings, String prices) throws IOException {
        return run(sql, readings, prices, "--as=csv")
                .lines()
                .skip(1)
                .map(line -> line.substring(line.lastIndexOf(',') + 1))
                .toList();
    }

    private String run(String sql, String readings, String prices, String argument) throws IOException {
        return succeed(
                "run",
                Files.writeString(dir.resolve("q.sql"), sql).toString(),
                "r=" + Files.writeString(dir.resolve("r.csv"), readings),
                "prices=" + Files.writeString(dir.resolve("prices.csv"), "k,price,accepted_at\n" + prices),
                argument);
    }
}
