package dev.millrace.cli;

import static dev.millrace.cli.PostgresCluster.execute;
import static dev.millrace.cli.PostgresCluster.rows;
import static dev.millrace.cli.PostgresCluster.warningsOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.Calendar;
import java.util.List;
import java.util.TimeZone;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** Statements to which a real node must give PostgreSQL's answer or a refusal, and statements that it must live through. */
@Timeout(300)
class PostgresAnswersTest {
    private static final String REFUSED = "refused: ";

    @TempDir
    static Path dir;

    private static PostgresCluster cluster;
    private static Connection jdbc;

    @BeforeAll
    static void startNodes() throws SQLException {
        cluster = PostgresCluster.start(dir, 1, false);
        jdbc = cluster.connect(0, "", "");
        execute(jdbc, """
                CREATE TABLE t (id INT PRIMARY KEY, kw DOUBLE, wh BIGINT, ts TIMESTAMP);
                INSERT INTO t VALUES (1, -5, 1500, '2027-01-01 08:00:00.2'), (2, 3, 400, '2027-01-01 08:00:00.3')""");
    }

    @AfterAll
    static void stopNodes() throws SQLException {
        jdbc.close();
        cluster.stop();
    }

    /** The answers are those of PostgreSQL 15 in UTC, where the column is a {@code timestamptz}. */
    @ParameterizedTest(name = "{0}")
    @CsvFileSource(resources = "postgres-answers.txt", delimiterString = " => ", quoteCharacter = '`')
    void givesPostgresAnswerOrRefuses(String statement, String answer) throws SQLException {
        if (answer.startsWith(REFUSED)) {
            assertThatThrownBy(() -> execute(jdbc, statement)).hasMessageContaining(answer.substring(REFUSED.length()));
        } else {
            assertThat(String.join(";", rows(jdbc, statement))).isEqualTo(answer);
        }
    }

    @Test
    void eachGroupOfAPatternTakesTheLongestThatItCan() throws SQLException {
        assertThat(rows(jdbc, "SELECT REGEXP_REPLACE('abcd', '(a|ab)(c|bcd)(d*)', '\\1,\\2,\\3')"))
                .containsExactly("ab,c,d");
    }

    @Test
    void aPartThatMakesTheTextTooLongIsNotLeftOut() throws SQLException {
        assertThat(rows(jdbc, "SELECT CONCAT_WS(',', 'a', REPEAT('x', 65536), 'b')"))
                .containsExactly("null");
    }

    @Test
    void aParameterKeepsWhatItsTypeMeans() throws SQLException {
        assertThat(ask("SELECT SUM(wh) / ? FROM t", new BigDecimal("1000"))).containsExactly("1.9");
        assertThat(ask("SELECT id FROM t WHERE wh = ? LIMIT ?", new BigDecimal("400"), BigDecimal.ONE))
                .containsExactly("2");
        String inParis = "SELECT TO_CHAR(? AT TIME ZONE 'Europe/Paris', 'HH24')";
        assertThat(ask(inParis, LocalDateTime.parse("2026-07-01T08:00"))).containsExactly("06");
        assertThat(ask(inParis, OffsetDateTime.parse("2026-07-01T08:00Z"))).containsExactly("10");
        assertThat(ask("SELECT TO_CHAR(? + 1, 'MM-DD')", LocalDate.parse("2026-07-31")))
                .containsExactly("08-01");
        assertThat(ask("SELECT COUNT(*) FROM t WHERE ts >= ?", Date.valueOf("2026-12-30")))
                .containsExactly("2");
        try (PreparedStatement statement = jdbc.prepareStatement("SELECT ts - ?::interval FROM t")) {
            assertThat(statement.getParameterMetaData().getParameterTypeName(1)).isEqualTo("interval");
        }

        execute(jdbc, "CREATE TABLE p (id INT PRIMARY KEY, wh BIGINT, day TIMESTAMP)");
        ask(
                "INSERT INTO p VALUES (?, ?, ?)",
                new BigDecimal("7"),
                new BigDecimal("9007199254740993"),
                Date.valueOf("2026-12-30"));
        assertThat(rows(jdbc, "SELECT id, wh, day > '2026-12-29' FROM p")).containsExactly("7|9007199254740993|true");
    }

    /** The driver appends its zone's offset, and leaves the type open. The rows are at 09:00 in Paris. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ts AT TIME ZONE 'Europe/Paris' >= ?                                      | 2027-01-01 09:30:00 | 0
            ts AT TIME ZONE 'Europe/Paris' BETWEEN ? AND '2027-01-01 09:01+01'       | 2027-01-01 09:00:00 | 2
            ts >= ?::timestamp AT TIME ZONE 'Europe/Paris'                           | 2027-01-01 09:30:00 | 0
            DATE_TRUNC('day', ts AT TIME ZONE 'Europe/Paris') = ?                    | 2027-01-01 00:00:00 | 2
            ts < ? AND ts >= TIMESTAMP '2027-01-01 09:30+01' AT TIME ZONE 'Europe/Paris' | 2028-01-01 00:00:00 | 0
            ts >= ?                                                                  | 2027-01-01 09:00:00 | 2
            ts AT TIME ZONE 'UTC' >= ?::timestamptz                                  | 2027-01-01 09:00:00 | 2
            ts::timestamp >= ?::timestamptz::timestamp                               | 2027-01-01 09:00:00 | 2
            ts >= ?::timestamp                                                       | 2027-01-01 09:00:00 | 2
            """)
    void anOffsetCountsOnlyWhereAnInstantIsWanted(String condition, String inParis, String count) throws SQLException {
        assertThat(askInParis("SELECT COUNT(*) FROM t WHERE " + condition, inParis))
                .containsExactly(count);
    }

    @Test
    void soItDoesNotBesideAColumnOfLocalTimesOrDates() throws IOException, SQLException {
        execute(jdbc, """
                CREATE STREAM walls (ts TIMESTAMP);
                CREATE QUERY on_walls AS SELECT ts AT TIME ZONE 'Europe/Paris' AS wall, ts::date AS day FROM walls""");
        cluster.ingest("walls", "ts\n2027-01-01T08:00:00Z\n");

        assertThat(askInParis("SELECT COUNT(*) FROM on_walls WHERE wall = ?", "2027-01-01 09:00:00"))
                .containsExactly("1");
        assertThat(askInParis("SELECT COUNT(*) FROM on_walls WHERE day = ?", "2027-01-01 00:00:00"))
                .containsExactly("1");
        assertThatThrownBy(() -> askInParis(
                        "SELECT (?::timestamp + INTERVAL '1 hour') AT TIME ZONE 'Europe/Paris'", "2027-01-01 09:00:00"))
                .hasMessageContaining("leave the offset out");
    }

    private static List<String> askInParis(String text, String time) throws SQLException {
        ZoneId paris = ZoneId.of("Europe/Paris");
        try (PreparedStatement statement = jdbc.prepareStatement(text)) {
            statement.setTimestamp(
                    1,
                    Timestamp.from(LocalDateTime.parse(time.replace(' ', 'T'))
                            .atZone(paris)
                            .toInstant()),
                    Calendar.getInstance(TimeZone.getTimeZone(paris)));
            return rows(statement.executeQuery());
        }
    }

    @Test
    void aFileMaySpellAnEarlyTimeAsTextButNotAsANumber() throws IOException, SQLException {
        execute(jdbc, "CREATE STREAM early (ts TIMESTAMP); CREATE QUERY earlies AS SELECT ts FROM early");
        cluster.ingest("early", "ts\n1970-01-10T00:00:00Z\n");
        assertThatThrownBy(() -> cluster.ingest("early", "ts\n777600000\n")).hasMessageContaining("seconds since 1970");
        assertThat(rows(jdbc, "SELECT TO_CHAR(ts, 'YYYY-MM-DD') FROM earlies")).containsExactly("1970-01-10");
    }

    @Test
    void aStandingQueryKnowsInstantsFromDatesAndLocalTimes() throws IOException, SQLException {
        execute(jdbc, """
                CREATE STREAM days (ts TIMESTAMP);
                CREATE TABLE tariffs (day TIMESTAMP PRIMARY KEY, peak TIMESTAMP);
                INSERT INTO tariffs VALUES ('2026-07-01', '2026-07-01T12:00:00Z');
                CREATE QUERY peaks AS SELECT TO_CHAR(peak AT TIME ZONE 'Europe/Paris', 'HH24') AS hour
                FROM days JOIN tariffs ON day = DATE_TRUNC('day', ts AT TIME ZONE 'Europe/Paris');
                CREATE QUERY layered AS WITH both_ways AS (SELECT ts::date AS day, ts AT TIME ZONE 'Europe/Paris' AS local FROM days
                  UNION ALL SELECT DATE '2026-01-08', NULL FROM days)
                SELECT TO_CHAR(day - 7, 'MM-DD') AS before, TO_CHAR(local AT TIME ZONE 'Europe/Paris', 'HH24') AS hour FROM both_ways""");
        cluster.ingest("days", "ts\n2026-07-01T08:00:00Z\n");
        assertThat(rows(jdbc, "SELECT hour FROM peaks")).containsExactly("14");
        assertThat(rows(jdbc, "SELECT before, hour FROM layered")).containsExactly("06-24|08", "01-01|null");
    }

    @Test
    void anIntervalScaledByAParameterOrInAStandingQueryMovesATime() throws IOException, SQLException {
        String moved = "SELECT TO_CHAR(ts + INTERVAL '1 hour' * ?, 'HH24:MI') FROM t WHERE id = 1";
        assertThat(ask(moved, 0.5)).containsExactly("08:30");
        assertThat(ask(moved, new BigDecimal("1.25"))).containsExactly("09:15");

        execute(jdbc, """
                CREATE STREAM runs (ts TIMESTAMP, hours DOUBLE);
                CREATE QUERY spans AS SELECT ts, ts + hours * INTERVAL '1' HOUR AS ends FROM runs;
                CREATE QUERY halves AS SELECT ends, ts + (ends - ts) * 0.5 AS half, (ends - ts) / 1000.0 AS seconds FROM spans""");
        cluster.ingest("runs", "ts,hours\n2026-07-01T08:00:00Z,1.5\n");
        assertThat(rows(jdbc, "SELECT TO_CHAR(ends, 'HH24:MI'), TO_CHAR(half, 'HH24:MI'), seconds FROM halves"))
                .containsExactly("09:30|08:45|5400.0");
    }

    @Test
    void aColumnOfResultsKeepsWhatItsTypeMeans() throws IOException, SQLException {
        String kinds =
                "ts::date AS day, ts AT TIME ZONE 'Europe/Paris' AS wall, INTERVAL '2' DAY AS span, ROUND(n) AS whole";
        String uses = "SELECT (day - 7)::text AS a, TO_CHAR(wall AT TIME ZONE 'Europe/Paris', 'HH24') AS b,"
                + " TO_CHAR(day + span, 'DD') AS c, whole / 2 AS d FROM ";
        execute(
                jdbc,
                "CREATE STREAM kinds (ts TIMESTAMP, n INT); CREATE QUERY each_row AS SELECT " + kinds + " FROM kinds;"
                        + ("CREATE QUERY newest AS SELECT DISTINCT ON (n) n, " + kinds
                                + " FROM kinds ORDER BY n, ts DESC;")
                        + ("CREATE ALARM odd ON kinds PER n, ts::date AS began RAISE WHEN n > 0 REPORT "
                                + kinds.replace("ts::date", "ts::date + 0")));
        execute(jdbc, "CREATE QUERY passed_on AS SELECT * FROM each_row");
        execute(jdbc, "CREATE QUERY of_rows AS " + uses + "passed_on; CREATE QUERY of_changes AS " + uses + "odd");
        cluster.ingest("kinds", "ts,n\n2026-07-01T08:00:00Z,5\n");

        for (String source : List.of("each_row", "passed_on", "newest", "odd", "raised(odd)")) {
            assertThat(rows(jdbc, uses + source)).as(source).containsExactly("2026-06-24|08|03|2.5");
        }
        for (String reader : List.of("of_rows", "of_changes")) {
            assertThat(rows(jdbc, "SELECT a, b, c, d FROM " + reader)).containsExactly("2026-06-24|08|03|2.5");
        }
        assertThatThrownBy(() -> execute(
                        jdbc,
                        "CREATE OR REPLACE ALARM odd ON kinds PER n, ts::date AS began RAISE WHEN n > 0 REPORT "
                                + kinds.replace("ts::date", "ts + 0")))
                .hasMessageContaining("same columns");
        execute(jdbc, "CLEAR ALARM odd WHERE began + 1 = DATE '2026-07-02'");
        assertThat(rows(jdbc, "SELECT n FROM raised(odd)")).isEmpty();
    }

    @Test
    void whatIsRaisedSaysHowItWasHandled() throws IOException, SQLException {
        String handled = "SELECT k, _acknowledged_at <= as_of, _shelved_until > as_of FROM raised(handled)";
        execute(jdbc, "CREATE STREAM trips (k INT); CREATE ALARM handled ON trips PER k RAISE WHEN k > 0");
        cluster.ingest("trips", "k\n1\n2\n3\n");
        assertThat(rows(jdbc, handled)).containsExactly("1|null|null", "2|null|null", "3|null|null");

        execute(jdbc, "ACKNOWLEDGE ALARM handled WHERE k = 1");
        execute(jdbc, "SHELVE ALARM handled WHERE k = 2 FOR 1 HOUR");
        assertThat(rows(jdbc, handled)).containsExactly("1|true|null", "2|null|true", "3|null|null");
    }

    @Test
    void aFutureStampGivesWayOrIsTold() throws IOException, SQLException {
        String latest = " AS SELECT DISTINCT ON (k) k, v FROM %s ORDER BY k, ts DESC;";
        execute(
                jdbc,
                "CREATE STREAM timed (ts TIMESTAMP, k INT, v INT, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);"
                        + "CREATE STREAM untimed (ts TIMESTAMP, k INT, v INT);"
                        + ("CREATE QUERY timed_now" + latest.formatted("timed"))
                        + ("CREATE QUERY untimed_now" + latest.formatted("untimed")));
        for (String stream : List.of("timed", "untimed")) {
            cluster.ingest(stream, "ts,k,v\n2200-01-01T00:00:00Z,7,230\n");
            cluster.ingest(stream, "ts,k,v\n2020-01-01T00:00:00Z,7,0\n");
        }
        try (Statement statement = jdbc.createStatement()) {
            assertThat(rows(statement.executeQuery("SELECT v FROM timed_now"))).containsExactly("0");
            assertThat(warningsOf(statement)).isEmpty();
            assertThat(rows(statement.executeQuery("SELECT v FROM untimed_now")))
                    .containsExactly("230");
            assertThat(warningsOf(statement).get(0)).contains("stamped in the future");
        }
    }

    @Test
    void aJoinOfResultsGoesByTheEndThatItNames() throws IOException, SQLException {
        String minutes = " FROM TUMBLE(s, ts, INTERVAL '1' MINUTE) ";
        String chain = " AS SELECT kw, peak, n FROM total LEFT JOIN high ON high.window_end = total.window_end ";
        execute(
                jdbc,
                "CREATE STREAM s (ts TIMESTAMP, kw INT, WATERMARK FOR ts AS ts);"
                        + ("CREATE QUERY total AS SELECT SUM(kw) AS kw" + minutes + "GROUP BY window_end;")
                        + ("CREATE QUERY high AS SELECT MAX(kw) AS peak" + minutes
                                + "WHERE kw > 100 GROUP BY window_end;")
                        + ("CREATE QUERY heard AS SELECT COUNT(*) AS n" + minutes + "GROUP BY window_end;")
                        + ("CREATE QUERY chained" + chain + "JOIN heard ON heard.window_end = high.window_end;")
                        + "CREATE QUERY ranked AS SELECT -kw AS kw" + minutes
                        + "GROUP BY window_end, kw ORDER BY kw + 0 LIMIT 1");
        cluster.ingest(
                "s",
                "ts,kw\n2026-07-01T08:00:00Z,1\n2026-07-01T08:00:01Z,2\n2026-07-01T08:01:00Z,200\n2026-07-01T09:00:00Z,0\n");
        assertThat(rows(jdbc, "SELECT kw, peak, n FROM chained")).containsExactly("200|200|1");
        assertThat(rows(jdbc, "SELECT kw FROM ranked")).containsExactly("-1", "-200");
        assertThatThrownBy(() -> execute(
                        jdbc, "CREATE QUERY x" + chain + "LEFT JOIN heard ON heard.window_end = high.window_end"))
                .hasMessageContaining("an earlier LEFT JOIN");
        assertThatThrownBy(() ->
                        execute(jdbc, "CREATE QUERY x" + chain + "JOIN heard ON total.window_end = total.window_end"))
                .hasMessageContaining("window by window");
    }

    @Test
    void aJoinOnAConstantKeyIsExplained() throws SQLException {
        String select = "SELECT volts FROM sags JOIN t ON t.id = 1 WHERE volts < kw";
        execute(jdbc, "CREATE STREAM sags (volts DOUBLE); CREATE QUERY low AS " + select);
        assertThat(rows(jdbc, "EXPLAIN low")).anyMatch(row -> row.startsWith("filter|"));
        assertThat(rows(jdbc, "EXPLAIN " + select + " AND wh > 0")).anyMatch(row -> row.startsWith("filter|"));
    }

    @Test
    void theWidestResultsAreAggregated() throws IOException, SQLException {
        execute(
                jdbc,
                "CREATE STREAM one (k INT); CREATE QUERY wide AS SELECT " + list(256, "k + %1$d AS c%1$d")
                        + " FROM one");
        cluster.ingest("one", "k\n1\n2\n");
        assertThat(rows(jdbc, "SELECT COUNT(*), SUM(c255), COUNT(gap) FROM wide"))
                .containsExactly("2|513|2");
        assertThat(rows(jdbc, "SELECT SUM(d511) FROM (SELECT " + list(512, "c0 AS d%d") + " FROM wide)"))
                .containsExactly("3");
    }

    @Test
    void listsOfLongKeysDoNotMultiply() throws IOException, SQLException {
        execute(jdbc, """
                CREATE STREAM keyed (a VARCHAR, b INT, c INT);
                CREATE QUERY latest AS SELECT DISTINCT ON (a, b, c) a, b, c, accepted_at FROM keyed ORDER BY a, b, c, accepted_at DESC""");
        String name = "x".repeat(50_000);
        cluster.ingest("keyed", "a,b,c\n" + name + ",7,8\nother,7,8\n");
        assertThat(rows(
                        jdbc,
                        "SELECT b, c FROM latest WHERE a = '%s' AND b IN (%2$s) AND c IN (%2$s)"
                                .formatted(name, list(300, "%d"))))
                .containsExactly("7|8");
    }

    private static String list(int count, String item) {
        return IntStream.range(0, count).mapToObj(item::formatted).collect(Collectors.joining(", "));
    }

    private static List<String> ask(String text, Object... parameters) throws SQLException {
        try (PreparedStatement statement = jdbc.prepareStatement(text)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            return statement.execute() ? rows(statement.getResultSet()) : List.of();
        }
    }
}
