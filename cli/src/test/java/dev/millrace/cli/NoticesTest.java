package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each client shows a late row, against a real node. The row is for the second of {@code q}'s many windows. */
@Timeout(300)
class NoticesTest {
    private static final long T = 1_600_000_000_000L;
    private static final int WINDOWS = 20_000;

    @TempDir
    static Path dir;

    private static PostgresCluster cluster;
    private static String url;
    private static MillraceClient client;

    @BeforeAll
    static void sendALateRow() {
        cluster = PostgresCluster.start(dir, 1, false);
        url = "--url=http://127.0.0.1:" + cluster.port();
        client = MillraceClient.connect(List.of(URI.create("http://127.0.0.1:" + cluster.port())));
        client.sql("""
                CREATE STREAM s (ts TIMESTAMP, k INT, WATERMARK FOR ts AS ts);
                CREATE QUERY q AS SELECT k, COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k;
                CREATE QUERY above AS SELECT n FROM q WHERE n > 9;
                CREATE QUERY episodes AS SELECT * FROM s MATCH_RECOGNIZE (PARTITION BY k ORDER BY ts
                  MEASURES COUNT(*) AS n PATTERN (A+? B) DEFINE B AS ts = %d);
                CREATE QUERY long_episodes AS SELECT n FROM episodes WHERE n > 9""".formatted(T + 1000L * (WINDOWS - 1)));
        try (Producer producer = client.producer("s")) {
            for (long second = 0; second <= WINDOWS; second++) {
                var unused = producer.append(T + 1000 * second, 1);
                unused = producer.append(T + 1000 * second, 2);
            }
        }
        CompletableFuture<Void> told = new CompletableFuture<>();
        try (Subscription subscription = client.subscribe(List.of(Cursor.fromStart("q")), new SubscriptionListener() {
            @Override
            public void onWindow(Window window) {
                if (window.end() == T + 1000L * WINDOWS) {
                    var unused = client.producer("s").append(T + 1500, 1);
                }
            }

            @Override
            public void onLoss(String query, long from, long to) {
                assertThat(List.of(from, to)).containsExactly(T + 1500, T + 1501);
                told.complete(null);
            }
        })) {
            CompletableFuture.anyOf(told, subscription.done()).join();
        }
    }

    @AfterAll
    static void stopNode() {
        client.close();
        cluster.stop();
    }

    @ParameterizedTest
    @ValueSource(strings = {"q", "above"})
    void aSelectTellsOfItIfItsRangeHasThatWindow(String query) {
        String select = "SELECT n FROM " + query + " WHERE window_end ";
        assertThat(succeed("sql", url, select + "> " + T + " LIMIT 1"))
                .contains("notice: 1 row came late, so results of " + query + " may be short");
        assertThat(succeed("sql", url, select + "<= " + (T + 1000))).doesNotContain("came late");
        assertThat(succeed("sql", url, select + "> " + (T + 2000) + " LIMIT 1")).doesNotContain("came late");
    }

    /** The late row is in the match, which is given hours after it. */
    @ParameterizedTest
    @ValueSource(strings = {"episodes", "long_episodes"})
    void aPatternsNoticeReachesItsLaterMatches(String query) {
        String select = "SELECT n FROM " + query + " WHERE window_end ";
        assertThat(succeed("sql", url, select + "> " + (T + 60_000)))
                .contains("20,000", "1 row came late", "later results may differ");
        assertThat(succeed("sql", url, select + "<= " + (T + 1000))).doesNotContain("came late");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "longer | CREATE OR REPLACE | ts, INTERVAL '3' MINUTE",
                "shorter | CREATE OR REPLACE | ts, INTERVAL '10' SECOND",
                "hourly | DROP QUERY hourly; CREATE | ts, INTERVAL '1' HOUR",
                "arrivals | DROP QUERY arrivals; CREATE | accepted_at, INTERVAL '1' SECOND"
            })
    void aShortWindowKeepsItsNoticeWhenItsQueryGetsOtherWindows(String name, String verb, String windows) {
        long hour = T - T % 3_600_000;
        String query =
                " QUERY " + name + " AS SELECT COUNT(*) AS n FROM TUMBLE(" + name + "_in, %s) GROUP BY window_end";
        client.sql("CREATE STREAM " + name + "_in (ts TIMESTAMP, WATERMARK FOR ts AS ts); CREATE"
                + query.formatted("ts, INTERVAL '1' MINUTE"));
        sendEach(name + "_in", hour + 5_000, hour + 60_000, hour + 6_000);
        awaitLateNotice(name);
        client.sql(verb + query.formatted(windows));
        sendEach(name + "_in", hour + 120_000, hour + 180_000, hour + 240_000, hour + 300_000);

        assertThat(succeed("sql", url, "SELECT n FROM " + name + " WHERE window_end = " + (hour + 60_000)))
                .contains("1 row came late");
        assertThat(succeed("sql", url, "SELECT n FROM " + name + " WHERE window_end > " + (hour + 60_000)))
                .doesNotContain("came late");
    }

    @Test
    void aSelectOfAnAlarmOnRecordsTellsOfAReadingThatIsOlderThanItsRange() {
        client.sql("""
                CREATE STREAM live (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);
                CREATE ALARM seen ON live RAISE WHEN ts IS NOT NULL""");
        sendEach("live", T);
        awaitLateNotice("seen");

        assertThat(succeed("sql", url, "SELECT * FROM seen")).contains("1 row came late");
    }

    @Test
    void aSelectOfWhatADroppedAlarmHasRaisedSaysWhyItIsEmpty() {
        client.sql("CREATE ALARM gone ON s RAISE WHEN k > 0");
        client.sql("DROP ALARM gone");

        assertThat(succeed("sql", url, "SELECT * FROM RAISED(gone)")).contains("gone was dropped at");
    }

    private static void sendEach(String stream, long... stamps) {
        for (long stamp : stamps) {
            try (Producer producer = client.producer(stream)) {
                var unused = producer.append(stamp);
            }
        }
    }

    /** A SELECT has only the notices of whole seconds. */
    private static void awaitLateNotice(String query) {
        CompletableFuture<Void> told = new CompletableFuture<>();
        try (Subscription subscription = client.subscribe(List.of(Cursor.fromStart(query)), new SubscriptionListener() {
            @Override
            public void onWindow(Window window) {}

            @Override
            public void onLoss(String name, long from, long to) {
                told.complete(null);
            }
        })) {
            CompletableFuture.anyOf(told, subscription.done()).join();
        }
    }

    @Test
    void tailKnowsTheTimesOfQueriesHoweverTheyAreSpelt() {
        client.sql("""
                CREATE STREAM stamps (ts TIMESTAMP);
                CREATE QUERY "Sags" AS SELECT ts FROM stamps; CREATE QUERY Swells AS SELECT ts FROM stamps""");
        try (Producer producer = client.producer("stamps")) {
            var unused = producer.append(T);
        }
        assertThat(succeed("tail", url, "Sags", "Swells", "--from-start", "-n2"))
                .contains("Sags  ts=2020-", "Swells  ts=2020-");
    }

    @Test
    void soDoesOneOverPostgresProtocol() throws SQLException {
        try (Connection connection = cluster.connect(0, "", "");
                Statement statement = connection.createStatement()) {
            statement.execute("SELECT COUNT(*) FROM q");
            assertThat((Throwable) statement.getWarnings()).hasMessageContaining("1 row came late");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tailPrintsEachLineOnceToAFileThoughItIsKilled(boolean json) throws Exception {
        Path output = Files.createFile(dir.resolve("output" + json));
        int lineCount = (json ? 1 : 2) * WINDOWS + 1;
        for (int enough : new int[] {50, WINDOWS / 4, WINDOWS / 2, lineCount}) {
            Process tail = tailInto(output, json);
            try {
                while (tail.isAlive() && newlinesIn(output) < enough) {
                    Thread.sleep(5);
                }
            } finally {
                tail.destroyForcibly().onExit().join();
            }
        }

        List<String> lines = Files.readAllLines(output);
        assertThat(lines).hasSize(lineCount);
        assertThat(lines.stream().distinct()).hasSize(lineCount);
        assertThat(lines.stream().filter(line -> line.contains("late")))
                .singleElement()
                .asString()
                .contains(json ? "\"count\":1},\"at\":" : "[late]  1 row came late");
    }

    private static long newlinesIn(Path file) throws IOException {
        return Files.readString(file).chars().filter(each -> each == '\n').count();
    }

    private static Process tailInto(Path output, boolean json) throws IOException {
        return ResumingTest.command(Stream.concat(
                                Stream.of("tail", url, "q", "--from-start", "--cursor=" + output + ".cursor"),
                                json ? Stream.of("--json") : Stream.of())
                        .toArray(String[]::new))
                .redirectOutput(ProcessBuilder.Redirect.appendTo(output.toFile()))
                .start();
    }
}
