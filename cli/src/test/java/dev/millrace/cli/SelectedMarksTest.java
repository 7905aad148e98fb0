package dev.millrace.cli;

import static dev.millrace.cli.PostgresCluster.execute;
import static dev.millrace.cli.PostgresCluster.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.MillraceClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first window of {@code counts} is partial. A misread register marks the third of {@code used}. */
@Timeout(300)
class SelectedMarksTest {
    private static final String MARKED = "the window of used that ends at 2020-01-01 00:03:00+00 is marked";
    private static final String BILL = "SELECT SUM(wh) FROM used";

    @TempDir
    static Path dir;

    private static PostgresCluster cluster;
    private static Connection jdbc;

    @BeforeAll
    static void startNode() throws SQLException, IOException {
        cluster = PostgresCluster.start(dir, 1, false);
        jdbc = cluster.connect(0, "", "");
        execute(jdbc, """
                CREATE STREAM r (ts TIMESTAMP, meter INT, wh BIGINT, WATERMARK FOR ts AS ts);
                CREATE QUERY used AS SELECT meter, INCREASE(wh) AS wh FROM TUMBLE(r, ts, INTERVAL '1' MINUTE) GROUP BY window_end, meter""");
        send(0, 2);
        execute(
                jdbc,
                "CREATE QUERY counts AS SELECT COUNT(*) AS gap FROM TUMBLE(r, ts, INTERVAL '1' MINUTE) GROUP BY window_end");
        send(2, 32);
    }

    private static void send(int from, int to) throws IOException {
        cluster.ingest(
                "r",
                IntStream.range(from, to)
                        .mapToObj(n -> (1_577_836_800_000L + 10_000L * n) + ",1," + (7300 + n + (n == 15 ? 300 : 0)))
                        .collect(Collectors.joining("\n", "ts,meter,wh\n", "\n")));
    }

    @AfterAll
    static void stopNode() throws SQLException {
        jdbc.close();
        cluster.stop();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT SUM(wh) FROM used                                                    | gap
            SELECT wh FROM used                                                         | gap
            SELECT wh FROM used ORDER BY window_end DESC                                | gap
            SELECT wh FROM used ORDER BY gap                                            | gap
            SELECT wh, partial FROM used                                                | gap
            SELECT SUM(wh) FROM used WHERE wh < 100                                     | gap
            SELECT SUM(wh) FROM used WHERE NOT gap OR meter = 1                         | gap
            SELECT SUM(wh) FROM used GROUP BY gap                                       | gap
            SELECT SUM(wh) FROM (SELECT * FROM used)                                    | gap
            SELECT SUM(gap) FROM counts                                                 | partial
            SELECT SUM(wh) FROM (SELECT * FROM used) WHERE NOT gap OR meter = 1         | gap
            SELECT SUM(wh) FROM (SELECT * FROM (SELECT * FROM used)) WHERE gap = gap    | gap
            SELECT wh FROM (SELECT * FROM used ORDER BY wh DESC LIMIT 2) WHERE NOT gap  | gap
            SELECT n FROM (SELECT SUM(wh) n, COUNT(gap) c FROM used) WHERE c > 0        | gap
            SELECT SUM(wh), MAX(gap) FROM used WHERE wh < 100                           | gap
            SELECT * FROM used WHERE wh < 100 AND window_end <= '2020-01-01 00:03Z'     | gap
            SELECT * FROM used WHERE wh < 100 ORDER BY window_end DESC                  | gap
            SELECT * FROM used WHERE wh > 100                                           |
            SELECT wh FROM (SELECT wh, gap OR partial AS bad FROM used) WHERE NOT bad   |
            SELECT n FROM (SELECT gap g, SUM(wh) n FROM used GROUP BY gap) WHERE NOT g  |
            SELECT SUM(wh) FROM used GROUP BY gap HAVING NOT gap                        |
            SELECT wh FROM (SELECT * FROM used) WHERE window_end < '2020-01-01 00:03Z'  |
            SELECT * FROM used                                                          |
            SELECT wh, gap FROM used                                                    |
            SELECT SUM(wh), gap FROM used GROUP BY gap                                  |
            SELECT SUM(wh), COUNT(*) FILTER (WHERE gap) FROM used                       |
            SELECT SUM(wh) FROM used WHERE meter = 1 AND NOT gap                        |
            SELECT SUM(wh) FROM (SELECT * FROM used) WHERE NOT gap                      |
            SELECT SUM(wh) FROM used WHERE window_start < '2020-01-01 00:02:00+00'      |
            SELECT SUM(gap) FROM counts WHERE window_start >= '2020-01-01 00:01:00+00'  |
            """)
    void aMarkThatTheAnswerHidesIsToldOnce(String select, String column) throws SQLException {
        if (column == null) {
            assertThat(warningsOf(select)).isEmpty();
        } else {
            assertThat(warningsOf(select)).singleElement().asString().contains("WHERE NOT " + column);
        }
    }

    @Test
    void everyInterfaceTellsOfIt() throws SQLException {
        assertThat(warningsOf(BILL)).singleElement().asString().contains(MARKED);
        assertThat(cluster.command("sql", BILL)).contains("notice: " + MARKED);
        try (MillraceClient client =
                MillraceClient.connect(List.of(URI.create("http://127.0.0.1:" + cluster.port())))) {
            assertThat(client.sql(BILL).get(0).notice().orElseThrow()).contains(MARKED);
        }
    }

    private static List<String> warningsOf(String select) throws SQLException {
        try (PreparedStatement statement = jdbc.prepareStatement(select)) {
            assertThat(rows(statement.executeQuery())).isNotEmpty();
            return PostgresCluster.warningsOf(statement);
        }
    }
}
