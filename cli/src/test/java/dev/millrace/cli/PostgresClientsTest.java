package dev.millrace.cli;

import static dev.millrace.cli.PostgresCluster.assertRefused;
import static dev.millrace.cli.PostgresCluster.execute;
import static dev.millrace.cli.PostgresCluster.rows;
import static dev.millrace.cli.PostgresCluster.warningsOf;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGStatement;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** The real psql and JDBC driver, against three real nodes. Records enter at one node, and are read at another. */
@Timeout(300)
class PostgresClientsTest {
    @TempDir
    static Path dir;

    private static PostgresCluster cluster;
    private Connection jdbc;

    @BeforeAll
    static void startNodes() {
        cluster = PostgresCluster.start(dir, 3, false);
    }

    @AfterAll
    static void stopNodes() {
        cluster.stop();
    }

    @BeforeEach
    void connect() throws SQLException {
        jdbc = cluster.connect(1, "", "");
    }

    @AfterEach
    void disconnect() throws SQLException {
        jdbc.close();
    }

    @Test
    void psqlDefinesListsAndReads() throws Exception {
        assertThat(cluster.psql(Map.of(), """
                CREATE STREAM p (k INT, kw DOUBLE, seen TIMESTAMP, ok BOOLEAN) \\; CREATE QUERY p_all AS SELECT * FROM p;
                CREATE ALARM p_hot ON p PER k RAISE WHEN kw > 9 REPORT kw;
                DESCRIBE p_all; SHOW ALARMS LIKE 'p%'; EXPLAIN p_all;
                """))
                .contains("CREATE STREAM\nCREATE QUERY\nCREATE ALARM", "kw|DOUBLE|f", "p_hot|p|alarm", "stream|p|");
        cluster.ingest(
                "p", "k,kw,seen,ok\n1,1e20,2027-01-31T08:30:00.250Z,true\n2,10,,\n2,5,1970-01-01T00:00:00Z,false\n");
        assertThat(cluster.psql(Map.of(), """
                SELECT k, kw, seen, ok FROM p_all;
                SELECT k, alarm FROM raised(p_hot);
                SELECT * FROM p_all LIMIT 0;
                \\dt
                SELECT COUNT(*) FROM p_all;
                SELECT 'still ' || 'here';
                """))
                .contains(
                        "1|1e+20|2027-01-31 08:30:00.25+00|t\n2|10||\n2|5|1970-01-01 00:00:00+00|f\n(3 rows)",
                        "k|alarm\n1|raised\n(1 row)",
                        "window_start|window_end|k|kw|seen|ok|partial|gap",
                        "public|p_hot|table",
                        "count\n3\n",
                        "still here");
    }

    @Test
    void eachKeysLatestRowIsLookedUp() throws Exception {
        execute(jdbc, """
                CREATE STREAM l (site VARCHAR, k INT, kw DOUBLE, ts TIMESTAMP, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);
                CREATE QUERY l_now AS SELECT DISTINCT ON (site, k) k, kw, site FROM l ORDER BY k, site, ts DESC""");
        cluster.ingest("l", "site,k,kw,ts\nthe north site,1,1,2026-01-02T00:00:00Z\nsouth,1,2,2026-01-02T00:00:00Z\n");
        // An older reading, one as old as its key's, and one that is late but its key's first.
        cluster.ingest(
                "l",
                "site,k,kw,ts\nthe north site,1,3,2026-01-01T00:00:00Z\nsouth,1,4,2026-01-02T00:00:00Z\nsouth,,5,2026-01-01T00:00:00Z\n");
        cluster.ingest(
                "l",
                IntStream.range(2, 3000)
                        .mapToObj(k -> "west," + k + ",1,2026-01-03T00:00:00Z\n")
                        .collect(Collectors.joining("", "site,k,kw,ts\n", "")));

        assertThat(cluster.psql(Map.of(), """
                SELECT site, kw FROM l_now WHERE k IN (1, 0) AND (site = 'south' OR 'the north site' = site) ORDER BY kw;
                SELECT kw AS late FROM l_now WHERE k IS NULL;
                SELECT kw AS either FROM l_now WHERE site = 'south' AND (k = 1.0 OR k = 1 OR kw = 5) ORDER BY kw;
                SELECT COUNT(*), SUM(kw) FROM l_now;
                """))
                .contains(
                        "site|kw\nthe north site|1\nsouth|4\n(2 rows)",
                        "late\n5\n(1 row)",
                        "either\n4\n5\n(2 rows)",
                        "count|sum\n3001|3008\n");
        assertThatThrownBy(() -> execute(jdbc, "CREATE QUERY l_over AS SELECT * FROM l_now"))
                .hasMessageContaining("gives no results");
        execute(jdbc, "DROP QUERY l_now");
        assertThatThrownBy(() -> execute(jdbc, "SELECT * FROM l_now")).hasMessageContaining("was dropped");
    }

    /** After its fifth run, the driver prepares a statement on the server, and takes its rows in binary. */
    @Test
    void everyTypeGoesInAsAParameterAndComesBack() throws Exception {
        execute(
                jdbc,
                "CREATE STREAM t (b BIGINT, i INT, d DOUBLE, f BOOLEAN, s VARCHAR, at TIMESTAMP);"
                        + "CREATE QUERY t_all AS SELECT * FROM t");
        cluster.ingest(
                "t",
                "b,i,d,f,s,at\n9007199254740993,-7,0.1,true,it's é,1969-12-31T23:59:58.999Z\n9007199254740992,-7,0.1,true,it's é,1969-12-31T23:59:58.999Z\n,1,,,,\n");
        try (PreparedStatement select = jdbc.prepareStatement(
                "SELECT b, i, d, f, s, at FROM t_all"
                        + " WHERE b = ? AND b = ? AND i IN (?, ?) AND d <= ? AND f = ? AND s = ? AND at = ? OR b IS NULL LIMIT ?")) {
            for (int run = 0; run < 7; run++) {
                select.setLong(1, 9007199254740993L);
                select.setBigDecimal(2, new BigDecimal("9007199254740993"));
                select.setObject(3, "-7", Types.OTHER);
                select.setNull(4, Types.INTEGER);
                select.setDouble(5, 0.1);
                select.setBoolean(6, true);
                select.setString(7, "it's é");
                select.setTimestamp(8, new Timestamp(-1001));
                select.setInt(9, 5);
                ResultSet results = select.executeQuery();
                assertThat(results.next()).isTrue();
                List<Object> row = new ArrayList<>();
                for (int column = 1; column <= 6; column++) {
                    row.add(results.getObject(column));
                }
                assertThat(row).containsExactly(9007199254740993L, -7, 0.1, true, "it's é", new Timestamp(-1001));
                assertThat(rows(results)).containsExactly("null|1|null|null|null|null");
            }
        }
        try (PreparedStatement unbound = jdbc.prepareStatement("SELECT d AS x FROM t_all WHERE at > ? AND ? < i")) {
            assertThat(unbound.getParameterMetaData().getParameterType(1)).isEqualTo(Types.TIMESTAMP);
            assertThat(unbound.getParameterMetaData().getParameterType(2)).isEqualTo(Types.INTEGER);
            assertThat(unbound.getMetaData().getColumnType(1)).isEqualTo(Types.DOUBLE);
        }
    }

    @Test
    void aLargeAnswerIsWholeWhetherFetchedInStepsOrSorted() throws Exception {
        execute(jdbc, "CREATE STREAM big (n INT, v INT); CREATE QUERY big_all AS SELECT * FROM big");
        int[] values = new SplittableRandom(1).ints(60_000, 0, 5000).toArray();
        for (int from = 0; from < values.length; from += 20_000) {
            cluster.ingest(
                    "big",
                    IntStream.range(from, from + 20_000)
                            .mapToObj(n -> n + "," + values[n] + "\n")
                            .collect(Collectors.joining("", "n,v\n", "")));
        }
        List<Integer> all = IntStream.range(0, values.length).boxed().toList();
        List<String> sorted = all.stream()
                .filter(n -> n % 3 > 0)
                .sorted(Comparator.comparing(n -> -values[n]))
                .map(String::valueOf)
                .toList();
        String ordered = "SELECT n FROM big_all WHERE n % 3 > 0 ORDER BY v DESC";
        assertThat(rows(jdbc, ordered)).isEqualTo(sorted);
        assertThat(rows(jdbc, ordered + " LIMIT 700")).isEqualTo(sorted.subList(0, 700));
        assertThat(rows(jdbc, "SELECT n FROM big_all ORDER BY window_end DESC, 1 DESC LIMIT 2"))
                .containsExactly("59999", "59998");

        jdbc.setAutoCommit(false);
        try (Statement inSteps = jdbc.createStatement()) {
            inSteps.setFetchSize(1000);
            ResultSet results = inSteps.executeQuery("SELECT n FROM big_all");
            cluster.ingest("big", "n,v\n-1,0\n");
            assertThat(rows(results))
                    .isEqualTo(all.stream().map(String::valueOf).toList());
        }
    }

    @Test
    void windowsOnMeasuredTimeAreFoundByTheirBounds() throws Exception {
        execute(
                jdbc,
                "CREATE STREAM m (ts TIMESTAMP, WATERMARK FOR ts AS ts);"
                        + "CREATE QUERY m_n AS SELECT window_end, COUNT(*) AS gap FROM TUMBLE(m, ts, INTERVAL '1' MINUTE) GROUP BY window_end");
        Instant start = Instant.parse("2007-01-01T00:00:00Z");
        cluster.ingest(
                "m",
                IntStream.rangeClosed(0, 100)
                        .mapToObj(minute -> start.plusSeconds(60L * minute + 1) + "\n")
                        .collect(Collectors.joining("", "ts\n", "")));
        String minutes = "SELECT (window_end - TIMESTAMP '2007-01-01') / 60000 FROM m_n ";
        while (rows(jdbc, minutes).size() < 100) {
            // An answer has only the windows that have closed.
            Thread.onSpinWait();
        }
        assertThat(rows(jdbc, minutes + "WHERE window_end BETWEEN '2007-01-01 00:03' AND '2007-01-01 00:05'"))
                .containsExactly("3", "4", "5");
        assertThat(rows(jdbc, minutes + "WHERE window_start >= '2007-01-01 01:38'"))
                .containsExactly("99", "100");
        assertThat(rows(jdbc, minutes + "WHERE window_start <= '2007-01-01 00:01'"))
                .containsExactly("1", "2");
        assertThat(rows(jdbc, minutes + "WHERE TIMESTAMP '2007-01-01' + INTERVAL '2' MINUTE > window_end"))
                .containsExactly("1");
        assertThat(rows(jdbc, minutes + "WHERE window_end = '2007-01-01 00:07' OR window_end < '2007-01-01 00:02'"))
                .containsExactly("1", "7");
        assertThat(rows(jdbc, minutes + "ORDER BY window_end DESC LIMIT 30"))
                .isEqualTo(IntStream.range(0, 30)
                        .mapToObj(back -> "" + (100 - back))
                        .toList());
        assertThat(rows(jdbc, "SELECT gap, _gap, partial FROM m_n LIMIT 1")).containsExactly("1|false|false");
    }

    @Test
    void aWindowThatBeganBeforeItsQueryIsMarkedPartial() throws Exception {
        execute(
                jdbc,
                "CREATE STREAM h (k INT); CREATE QUERY h_n AS SELECT COUNT(*) AS n"
                        + " FROM HOP(h, accepted_at, INTERVAL '1' SECOND, INTERVAL '1' HOUR) GROUP BY window_end");
        cluster.ingest("h", "k\n1\n2\n");
        List<String> first;
        do {
            first = rows(jdbc, "SELECT n, window_end - window_start, partial FROM h_n LIMIT 1");
        } while (first.isEmpty());
        assertThat(first).containsExactly("2|3600000|true");
    }

    @Test
    void aNameThatIsDefinedAgainNeverMixesColumns() throws Exception {
        execute(jdbc, "CREATE STREAM r (k INT); CREATE QUERY r_q AS SELECT k AS x FROM r");
        cluster.ingest("r", "k\n1\n");
        execute(jdbc, "CREATE OR REPLACE QUERY r_q AS SELECT k AS x FROM r WHERE k > 0");
        cluster.ingest("r", "k\n2\n");
        try (PreparedStatement select = jdbc.prepareStatement("SELECT x FROM r_q")) {
            for (int run = 0; run < 6; run++) {
                assertThat(rows(select.executeQuery())).containsExactly("1", "2");
            }
            execute(jdbc, "CREATE OR REPLACE QUERY r_q AS SELECT 'k' || k AS x FROM r");
            cluster.ingest("r", "k\n3\n");
            assertThat(rows(select.executeQuery())).containsExactly("k3");
            assertThat(warningsOf(select).get(0)).contains("had other columns");
            execute(jdbc, "DROP QUERY r_q");
            assertThat(rows(select.executeQuery())).containsExactly("k3");
            assertThat(warningsOf(select).get(1)).contains("was dropped");
            execute(jdbc, "CREATE QUERY r_q AS SELECT 'new' AS x FROM r");
            cluster.ingest("r", "k\n4\n");
            assertThat(rows(select.executeQuery())).containsExactly("k3", "new");
            execute(jdbc, "DROP QUERY r_q; CREATE QUERY r_q AS SELECT 'newer' AS x, k FROM r");
            assertThat(rows(select.executeQuery())).isEmpty();
            assertThat(warningsOf(select).get(0)).contains("had other columns");
        }
    }

    @Test
    void aDriverPreparesAStarAgainOnceItsTableHasGainedAColumn() throws Exception {
        execute(jdbc, "CREATE TABLE wider (k INT PRIMARY KEY); INSERT INTO wider VALUES (1)");
        try (PreparedStatement star = jdbc.prepareStatement("SELECT * FROM wider")) {
            star.unwrap(PGStatement.class).setPrepareThreshold(1);
            star.executeQuery().close();
            try (Connection other = cluster.connect(1, "", "")) {
                execute(other, "ALTER TABLE wider ADD COLUMN kva DOUBLE");
            }
            ServerErrorMessage changed = null;
            jdbc.setAutoCommit(false);
            execute(jdbc, "SELECT 1");
            try {
                star.executeQuery().close();
            } catch (PSQLException refusal) {
                changed = refusal.getServerErrorMessage();
            }
            jdbc.rollback();

            assertThat(changed)
                    .extracting(ServerErrorMessage::getSQLState, ServerErrorMessage::getRoutine)
                    .containsExactly("0A000", "RevalidateCachedQuery");
            try (ResultSet again = star.executeQuery()) {
                assertThat(again.getMetaData().getColumnCount()).isEqualTo(2);
            }
        }
    }

    @Test
    void aTransactionIsAppliedWholeAtItsCommitOrNotAtAll() throws Exception {
        assertRefused(
                "42703",
                "nope",
                () -> execute(jdbc, "CREATE STREAM x1 (k INT); CREATE QUERY q AS SELECT nope FROM x1"));
        jdbc.setAutoCommit(false);
        execute(jdbc, "CREATE STREAM x2 (k INT)");
        jdbc.rollback();
        execute(jdbc, "CREATE STREAM x3 (k INT)");
        assertRefused("0A000", "at the commit", () -> execute(jdbc, "SHOW STREAMS"));
        assertRefused("25P02", "has failed", () -> execute(jdbc, "SELECT 1"));
        jdbc.rollback();
        execute(jdbc, "CREATE STREAM x4 (k INT)");
        try (Connection other = cluster.connect(2, "", "")) {
            assertThat(rows(other, "SHOW STREAMS LIKE 'x_'")).isEmpty();
            jdbc.commit();
            assertThat(rows(other, "SHOW STREAMS LIKE 'x_'"))
                    .singleElement()
                    .asString()
                    .startsWith("x4|");
        }
        jdbc.setReadOnly(true);
        assertRefused("25006", "read-only", () -> execute(jdbc, "DROP STREAM x4"));
    }

    @Test
    void aGuardedStatementIsSkippedAndLaterOnesSeeWhatIsThere() throws Exception {
        execute(
                jdbc,
                "DROP QUERY IF EXISTS g_q; DROP TABLE IF EXISTS g; CREATE STREAM IF NOT EXISTS g (k INT);"
                        + "CREATE QUERY IF NOT EXISTS g_q AS SELECT k FROM g; CREATE QUERY IF NOT EXISTS g_q AS SELECT -k AS k FROM g");
        execute(jdbc, "CREATE STREAM IF NOT EXISTS g (other TEXT); CREATE QUERY g_twice AS SELECT 2 * k FROM g");
        execute(jdbc, "CREATE STREAM g (k INT)");
        cluster.ingest("g", "k\n4\n");
        assertThat(rows(jdbc, "SELECT k FROM g_q")).containsExactly("4");
        execute(jdbc, "DROP STREAM IF EXISTS g CASCADE; DROP QUERY IF EXISTS g_q");
        assertThat(rows(jdbc, "SHOW QUERIES LIKE 'g%'")).isEmpty();
    }

    @Test
    void aLongBatchIsAllOrNoneOnlyWithoutAutoCommit() throws Exception {
        execute(jdbc, "CREATE TABLE long_batch (k INT PRIMARY KEY); CREATE STREAM lb (k INT)");
        execute(jdbc, "CREATE QUERY lb_known AS SELECT k FROM lb JOIN long_batch USING (k)");
        for (boolean autoCommit : new boolean[] {false, true}) {
            jdbc.setAutoCommit(autoCommit);
            try (PreparedStatement insert = jdbc.prepareStatement("INSERT INTO long_batch VALUES (?)")) {
                for (int k = 0; k <= 1000; k++) {
                    insert.setObject(1, k < 1000 ? k : null, Types.INTEGER);
                    insert.addBatch();
                }
                assertThatThrownBy(() -> {
                            insert.executeBatch();
                            jdbc.setAutoCommit(true);
                        })
                        .isInstanceOf(SQLException.class);
            }
            jdbc.setAutoCommit(true);
            cluster.ingest("lb", "k\n0\n");
            // The driver ends an implicit transaction by itself whenever it stops to read its replies.
            assertThat(rows(jdbc, "SELECT k FROM lb_known")).hasSize(autoCommit ? 1 : 0);
        }
    }

    @Test
    void aBatchFillsATableAndItsTextStaysText() throws Exception {
        execute(jdbc, "CREATE TABLE owners (k INT PRIMARY KEY, who VARCHAR, share DOUBLE); CREATE STREAM o (k INT)");
        execute(jdbc, "CREATE QUERY o_who AS SELECT who, share FROM o JOIN owners USING (k)");
        String awkward = "'); DROP STREAM o; -- $1 \\";
        try (PreparedStatement insert = jdbc.prepareStatement("INSERT INTO owners VALUES (?, ?, ?)")) {
            for (int k = 0; k < 20; k++) {
                insert.setInt(1, -k);
                insert.setString(2, awkward + k);
                insert.setDouble(3, -1e-7 * k);
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).hasSize(20).containsOnly(1);
        }
        cluster.ingest("o", "k\n-10\n");
        assertThat(rows(jdbc, "SELECT who, share FROM o_who")).containsExactly(awkward + "10|" + -1e-7 * 10);
    }

    /** A page chooses only the body of a request, and the first byte has settled the protocol long before that. */
    @Test
    void aWebPageCannotSpeakTheProtocol() throws Exception {
        String body = "\0\0\0\11\0\3\0\0\0Q\0\0\0\37CREATE STREAM page (k INT)\0";
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port())) {
            String head = "POST /v1/sql HTTP/1.1\r\nHost: localhost\r\nOrigin: http://page.invalid\r\n"
                    + "Connection: close\r\nContent-Length: " + body.length() + "\r\n\r\n";
            socket.getOutputStream().write(head.getBytes(US_ASCII));
            assertThat(new String(socket.getInputStream().readNBytes(12), US_ASCII))
                    .isEqualTo("HTTP/1.1 403");
            socket.getOutputStream().write(body.getBytes(US_ASCII));
            assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
                    .doesNotContain("server_version");
        }
        assertThat(rows(jdbc, "SHOW STREAMS LIKE 'page'")).isEmpty();
    }

    @Test
    void whatDriversAskIsAnsweredAndTheRestIsRefusedByName() throws Exception {
        assertThat(jdbc.isValid(60)).isTrue();
        assertThat(jdbc.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
        assertThat(jdbc.getSchema()).isEqualTo("public");
        assertThat(jdbc.getCatalog()).isEqualTo("millrace");
        jdbc.setClientInfo("ApplicationName", "it's mine");
        assertThat(rows(jdbc, "SHOW application_name")).containsExactly("it's mine");
        assertRefused(
                "0A000", "READ COMMITTED", () -> jdbc.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE));

        assertRefused("0A000", "always UTF8", () -> execute(jdbc, "SET client_encoding = 'LATIN1'"));
        assertRefused("0A000", "COPY", () -> execute(jdbc, "COPY s FROM STDIN"));
        assertRefused("0A000", "second SELECT", () -> execute(jdbc, "SELECT 1 UNION SELECT 2"));
        assertRefused("42704", "work_mem", () -> execute(jdbc, "SET work_mem = 1"));
        assertRefused("42P01", "nope", () -> execute(jdbc, "SELECT * FROM nope"));
        assertRefused("42883", "nope", () -> execute(jdbc, "SELECT nope()"));
        assertRefused("42601", "starts with", () -> execute(jdbc, "SELEC 1"));
        assertRefused("22008", "9999", () -> execute(jdbc, "SELECT TIMESTAMP '9000000000000000000'"));
        assertThat(rows(jdbc, "SELECT 1 + 1")).containsExactly("2");
    }
}
