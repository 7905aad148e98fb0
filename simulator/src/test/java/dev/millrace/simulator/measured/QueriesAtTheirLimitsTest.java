package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries on measured time whose own state is small. */
final class QueriesAtTheirLimitsTest {
    private Desk desk;

    @Test
    void oneThatAStallHasSplitOffRejoins() {
        begin(
                "QUERY q AS SELECT meter, AVG(w) AS w FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, meter");
        desk.fork("q");
        desk.world.every(1000, () -> desk.sendThrough(desk.fleet.hosts().get(0)));

        desk.world.runFor(150_000);

        ClusterView view = desk.view(0);
        List<QueryInfo> lives = view.catalog().findLives("q");
        assertThat(view.shardMap().at(lives.get(lives.size() - 1), view.time()))
                .as("where a query that is still in a fork runs")
                .noneMatch(stay -> stay.shard().isForked());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            RAISE WHEN w < 0 FOR 15 SECONDS REPORT w      | 2 | 0
            TIMED BY accepted_at RAISE WHEN w < 0         | 2 | 0
            RAISE WHEN SILENT FOR 10 SECONDS              | 100 | 0
            RAISE WHEN w < 0; CREATE ALARM r ON s PER meter TIMED BY accepted_at RAISE WHEN w < 1 | 2 | 2
            """)
    void oneRequestOfHistoryStopsNoAlarmOnRecords(String rule, int raised, int raisedBeside) {
        begin("ALARM q ON s PER meter " + rule);
        long first = desk.now() - 86_400_000;

        // Meters 0 and 1 end low, and meter 2 is low only for a while.
        send(
                200_000,
                row -> first + row / 100 * 1000L + "," + row % 100
                        + (row % 100 < (row < 150_000 ? 3 : 2) ? ",-1" : ",7"));
        desk.world.runFor(30_000);

        assertThat(desk.status().stoppedQueries()).as("stopped by one request").isEmpty();
        assertThat(desk.raised("q").get(0).keys().rowCount()).isEqualTo(raised);
        if (raisedBeside > 0) {
            assertThat(desk.raised("r").get(0).keys().rowCount()).isEqualTo(raisedBeside);
        }
    }

    @Test
    void norDoesItStopALookupOfLatestRows() {
        begin("QUERY q AS SELECT DISTINCT ON (meter) meter, ts, w FROM s ORDER BY meter, ts DESC");
        long first = desk.now() - 86_400_000;

        send(200_000, row -> first + row / 100 * 1000L + "," + row % 100 + ",7");
        desk.world.runFor(20_000);

        assertThat(desk.status().stoppedQueries()).isEmpty();
    }

    @KnownBug(value = "XY8", shows = "stopped by its sessions")
    @Test
    void sessionsThatNeverPauseStopNoCount() {
        begin("QUERY q AS SELECT meter, COUNT(*) AS n, SUM(w) AS w FROM SESSION(s, ts, INTERVAL '10' SECOND)"
                + " GROUP BY window_start, window_end, meter");

        for (int request = 0; request < 60; request++) {
            long first = desk.world.wallMs() / 86_400_000 * 86_400_000 - 86_400_000 + 100_000L * request;
            send(5000, row -> first + row / 50 * 1000L + "," + row % 50 + ",7");
            desk.world.runFor(300);
        }
        desk.world.runFor(60_000);

        assertThat(desk.status().stoppedQueries()).as("stopped by its sessions").isEmpty();
    }

    private void begin(String definition) {
        desk = new Desk(
                Shape.ofNodes(1).withHeap(12 << 20),
                "CREATE STREAM s (ts TIMESTAMP, meter BIGINT, w BIGINT, WATERMARK FOR ts AS ts - INTERVAL '2' SECOND);"
                        + "CREATE " + definition);
    }

    private void send(int rows, IntFunction<String> line) {
        String csv = IntStream.range(0, rows).mapToObj(line).collect(Collectors.joining("\n", "ts,meter,w\n", "\n"));
        desk.await(desk.nextNode().ingest("s", RecordFormat.CSV, Bytes.of(csv.getBytes(StandardCharsets.UTF_8)), null));
    }
}
