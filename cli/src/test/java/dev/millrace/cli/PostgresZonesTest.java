package dev.millrace.cli;

import static dev.millrace.cli.PostgresCluster.assertRefused;
import static dev.millrace.cli.PostgresCluster.execute;
import static dev.millrace.cli.PostgresCluster.rows;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Sessions that are not on UTC, the types of dates, and times between two milliseconds. The rows lie around Berlin's clock changes. */
class PostgresZonesTest {
    private static final Map<String, String> IN_BERLIN = Map.of("PGTZ", "Europe/Berlin");

    @TempDir
    static Path dir;

    private static PostgresCluster cluster;

    @BeforeAll
    static void startNodes() throws SQLException {
        cluster = PostgresCluster.start(dir, 1, false);
        try (Connection jdbc = inBerlin("")) {
            execute(jdbc, """
                    CREATE TABLE t (id INT PRIMARY KEY, kw DOUBLE, wh BIGINT, ts TIMESTAMP);
                    INSERT INTO t VALUES (1, 0, 450, '2026-03-28 23:30'), (2, 1, 450, TIMESTAMP '2026-03-29 00:30'),
                        (3, 2, 450, '2026-03-29T10:00Z'), (4, 3, 450, '2026-10-25 02:30')""");
        }
    }

    @AfterAll
    static void stopNodes() {
        cluster.stop();
    }

    /** The answers are those of PostgreSQL 15, where the column is a {@code timestamptz(3)}. The zone comes with the connection. */
    @ParameterizedTest(name = "{0}")
    @CsvFileSource(resources = "postgres-answers-in-berlin.txt", delimiterString = " => ", quoteCharacter = '`')
    void givesPostgresAnswer(String statement, String answer) throws IOException {
        String printed = cluster.psql(IN_BERLIN, "\\set QUIET\n\\t\n\\pset null null\n" + statement);

        assertThat(String.join(";", printed.lines().toList())).isEqualTo(answer);
    }

    @ParameterizedTest
    @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1"})
    void datesAndLocalTimesComeAsThoseTypes(String options) throws SQLException {
        try (Connection jdbc = inBerlin(options);
                PreparedStatement statement =
                        jdbc.prepareStatement("SELECT ts::date, ts::timestamp, ts FROM t WHERE id = 2");
                ResultSet row = statement.executeQuery()) {
            assertThat(row.next()).isTrue();
            assertThat(row.getObject(1, LocalDate.class)).isEqualTo("2026-03-29");
            assertThat(row.getObject(2, LocalDateTime.class)).isEqualTo("2026-03-29T00:30");
            assertThat(row.getObject(3, OffsetDateTime.class)).isEqualTo("2026-03-28T23:30Z");
        }
    }

    @Test
    void theCatalogsGiveTheTypesThatAQuerysColumnsComeAs() throws SQLException {
        try (Connection jdbc = inBerlin("")) {
            execute(jdbc, """
                    CREATE STREAM s (ts TIMESTAMP);
                    CREATE QUERY days AS SELECT ts::date AS day, ts AT TIME ZONE 'Asia/Tokyo' AS clock FROM s""");

            assertThat(rows(jdbc, """
                            SELECT data_type FROM information_schema.columns
                            WHERE table_name = 'days' AND column_name IN ('day', 'clock') ORDER BY ordinal_position""")).containsExactly("date", "timestamp without time zone");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1"})
    void parametersKeepTheirZoneAndTheirMicroseconds(String options) throws SQLException {
        String from = "SELECT MIN(id) FROM t WHERE ts >= ?";
        try (Connection jdbc = inBerlin(options)) {
            assertThat(ask(jdbc, from, LocalDate.parse("2026-03-29"))).containsExactly("2");
            assertThat(ask(jdbc, from, LocalDateTime.parse("2026-03-29T00:30"))).containsExactly("2");
            assertThat(ask(jdbc, from, LocalDateTime.parse("2026-03-29T00:30:00.0005")))
                    .containsExactly("3");
            assertThat(ask(jdbc, from, OffsetDateTime.parse("2026-03-28T23:30Z")))
                    .containsExactly("2");
            assertThat(ask(jdbc, from, OffsetDateTime.parse("2026-03-28T23:30:00.0005Z")))
                    .containsExactly("3");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ts + ?::interval                      | 1 day          | 30 00:30
            CAST(? AS interval) + ts              | 1 day 02:00:00 | 30 02:30
            ts + ?::interval                      | 24 hours       | 30 01:30
            ts + ?::interval                      | 1.5 days       | 30 12:30
            ts + 1.5 * ?::interval                | 1 day          | 30 12:30
            ts + ?::interval / 2                  | 3 days         | 30 12:30
            ts + interval '1.5 days' + ?::interval | 1 hour        | 30 13:30
            ts + 2 * ?::interval                  | 1 day          | 31 00:30
            ts + (?::interval + interval '1 day') | 1 hour         | 30 01:30
            ts + CASE WHEN kw > 0 THEN ?::interval END | 1 day     | 30 00:30
            ts + CASE id WHEN 1 THEN interval '1 day' ELSE ?::interval END | 24 hours | 30 01:30
            ts + COALESCE(CASE WHEN kw < 0 THEN interval '1 hour' END, ?::interval) | 1 day | 30 00:30
            ts + GREATEST(interval '1 hour', ?::interval) | 2 days | 31 00:30
            ts + LEAST(interval '2 days', ?::interval) | 24 hours  | 30 01:30
            ts + ((ts - ts) + ?::interval)        | 1 day          | 30 00:30
            ts + ((ts + ?::interval) - ts - interval '22 hours') | 1 day | 29 01:30
            """)
    void aParametersDaysFollowTheCalendar(String time, String interval, String expected) throws SQLException {
        try (Connection jdbc = inBerlin("");
                PreparedStatement read =
                        jdbc.prepareStatement("SELECT TO_CHAR(" + time + ", 'DD HH24:MI') FROM t WHERE id = 2")) {
            read.setObject(1, interval, Types.OTHER);
            assertThat(rows(read.executeQuery())).containsExactly(expected);
        }
    }

    @Test
    void aKeyIsFoundByTheTimeThatItWasWrittenWith() throws SQLException {
        try (Connection jdbc = inBerlin("")) {
            execute(jdbc, "CREATE TABLE k (ts TIMESTAMP PRIMARY KEY)");
            execute(jdbc, "INSERT INTO k VALUES ('2026-07-01 08:00:00.0005'), ('2026-07-01 09:00')");
            execute(jdbc, "DELETE FROM k WHERE ts IN ('2026-07-01 08:00:00.0005', DATE '2026-07-02')");

            assertThat(rows(jdbc, "SELECT TO_CHAR(ts AT TIME ZONE 'UTC', 'HH24') FROM k"))
                    .containsExactly("07");
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            BEGIN; TOKYO; COMMIT                               | Asia/Tokyo
            BEGIN; TOKYO; ROLLBACK                             | Europe/Berlin
            TOKYO; BEGIN; RESET ALL; ROLLBACK                  | Asia/Tokyo
            BEGIN; SAVEPOINT a; TOKYO; ROLLBACK TO a; COMMIT   | Europe/Berlin
            BEGIN; TOKYO; SAVEPOINT a; ROLLBACK TO a; COMMIT   | Asia/Tokyo
            BEGIN; TOKYO; SELECT nothing; COMMIT               | Europe/Berlin
            TOKYO; SELECT nothing                              | Asia/Tokyo
            """)
    void aRollbackUndoesASetting(String script, String zone) throws SQLException {
        try (Connection jdbc = inBerlin("")) {
            for (String statement :
                    script.replace("TOKYO", "SET TIME ZONE 'Asia/Tokyo'").split("; ", -1)) {
                if (statement.startsWith("SELECT")) {
                    assertRefused("42703", "nothing", () -> execute(jdbc, statement));
                } else {
                    execute(jdbc, statement);
                }
            }
            assertThat(rows(jdbc, "SHOW TIME ZONE")).containsExactly(zone);
            assertThat(jdbc.unwrap(PGConnection.class).getParameterStatus("TimeZone"))
                    .isEqualTo(zone);
        }
    }

    @Test
    void anOrderToAnAlarmNamesItsKeysInTheSessionsZone() throws Exception {
        try (Connection jdbc = inBerlin("")) {
            execute(
                    jdbc,
                    "CREATE STREAM slots (slot TIMESTAMP, kw INT); CREATE ALARM hot ON slots PER slot RAISE WHEN kw > 0 REPORT kw");
            cluster.ingest("slots", "slot,kw\n2027-01-10T07:00:00Z,7\n2027-01-10T08:00:00Z,8\n");
            execute(jdbc, "SHELVE ALARM hot WHERE slot = '2027-01-10 09:00' FOR 1 HOUR");
            execute(jdbc, "CLEAR ALARM hot WHERE slot = '2027-01-10 08:00'");

            assertThat(ask(jdbc, "SELECT kw FROM raised(hot) WHERE kw > ? AND _shelved_until IS NOT NULL", 0))
                    .containsExactly("8");
            assertThat(ask(jdbc, "SELECT kw FROM raised(hot) WHERE kw > ?", 0)).containsExactly("8");
        }
    }

    @Test
    void whatHasNoExactAnswerIsRefused() throws SQLException {
        try (Connection jdbc = inBerlin("")) {
            assertRefused("22023", "unknown time zone", () -> execute(jdbc, "SET TIME ZONE '+02:00'"));
            assertRefused(
                    "42601",
                    "SET TIME ZONE 'UTC'",
                    () -> execute(jdbc, "SELECT ('2026-07-0' || id)::timestamptz FROM t"));
        }
    }

    private static Connection inBerlin(String options) throws SQLException {
        Connection jdbc = cluster.connect(0, "", options);
        execute(jdbc, "SET TIME ZONE 'Europe/Berlin'");
        return jdbc;
    }

    private static List<String> ask(Connection jdbc, String sql, Object parameter) throws SQLException {
        try (PreparedStatement statement = jdbc.prepareStatement(sql)) {
            statement.setObject(1, parameter);
            return rows(statement.executeQuery());
        }
    }
}
