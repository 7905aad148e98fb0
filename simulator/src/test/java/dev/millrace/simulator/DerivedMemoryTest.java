package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The results that other queries read keep to the node's memory on their way up. */
class DerivedMemoryTest {
    private final Scene scene = new Scene(Shape.ofNodes(1).withHeap(32 << 20), "SELECT id FROM s");

    @Test
    void manyStreamsOverOneQueryTakeItsWindowInTurn() {
        int readers = 200;
        scene.sql(0, "CREATE STREAM notes (k INT, t VARCHAR); CREATE QUERY every AS SELECT k, t FROM notes");
        scene.sql(
                0,
                each(
                        readers,
                        n -> "CREATE QUERY few" + n + " AS SELECT k, t FROM notes WHERE k = " + (1000 + n)
                                + "; CREATE QUERY above" + n + " AS SELECT k FROM"
                                + " (SELECT * FROM every UNION ALL SELECT * FROM few" + n + ") WHERE k = 7;"));
        MemoryAccount.Share windows = scene.machine(0).memory().share(MemoryUse.WINDOWS);

        send("notes", "k,t\n" + each(400, k -> k + "," + k + "z".repeat(1000) + "\n"));

        assertThat(scene.world.runUntil(() -> windows.usedBytes() > windows.limitBytes() * 3 / 2, 30_000))
                .as("whether the windows went far past their share")
                .isFalse();
        IntStream.range(0, readers).forEach(n -> scene.subscribe(0, "above" + n));
        scene.world.runFor(1000);
        assertThat(scene.results()).hasSize(readers).containsOnly(7L);
        assertThat(windows.usedBytes()).isLessThan(400_000);
    }

    @Test
    void aReaderWithManyAggregatesOutlivesABacklog() {
        assertOutlivesABacklog("x", 100, each(100, n -> ", MAX(v / " + (n + 3) + ") AS c" + n));
    }

    @Test
    void soDoesOneThatCopiesWideRows() {
        assertOutlivesABacklog("z".repeat(2000), 2, each(10, n -> ", MAX(t || '" + n + "') AS c" + n));
    }

    @Test
    void andOneThatTakesLongTextsFromATable() {
        scene.sql(0, "CREATE TABLE notes (k INT PRIMARY KEY, note VARCHAR)");
        send("notes", "k,note\n" + each(10, k -> k + "," + k + "z".repeat(4000) + "\n"));
        assertOutlivesABacklog("x", 10, ", MAX(note) AS note", "JOIN notes USING (k)");
    }

    @Test
    void aHeavyReaderDoesNotSlowTheOthers() {
        scene.sql(
                0,
                "CREATE QUERY below AS SELECT id FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end, id;"
                        + "CREATE QUERY light AS SELECT COUNT(*) AS n FROM below GROUP BY window_end;"
                        + "CREATE QUERY heavy AS SELECT COUNT(*) AS n"
                        + each(200, n -> ", MAX(id + " + n + ") AS c" + n)
                        + " FROM below GROUP BY window_end");
        scene.subscribe(0, "light");

        for (int second = 0; second < 10; second++) {
            scene.await(scene.ingest(0, LongStream.range(0, 10_000)));
            scene.world.runFor(1000);
        }
        scene.world.runFor(1000);

        assertThat(scene.results()).hasSize(10).containsOnly(10_000L);
    }

    private void assertOutlivesABacklog(String text, int keys, String columns) {
        assertOutlivesABacklog(text, keys, columns, "");
    }

    /** The windows of one input all wait for the other, and each of them alone is small. */
    private void assertOutlivesABacklog(String text, int keys, String columns, String join) {
        int seconds = 200;
        long first = scene.world.wallMs() / 1000 * 1000 - 1_000_000;
        String below =
                "CREATE STREAM m%1$d (ts TIMESTAMP, k INT, v DOUBLE, t VARCHAR, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);"
                        + "CREATE QUERY below%1$d AS SELECT k, SUM(v) AS v, MAX(t) AS t"
                        + " FROM TUMBLE(m%1$d, ts, INTERVAL '1' SECOND) GROUP BY window_end, k;";
        scene.sql(
                0,
                each(2, below::formatted) + "CREATE QUERY above AS SELECT k" + columns
                        + " FROM (SELECT * FROM below0 UNION ALL SELECT * FROM below1) " + join
                        + " GROUP BY window_end, k ORDER BY k");
        for (int second = 0; second < seconds; second++) {
            long stamp = first + 1000L * second;
            send("m0", "ts,k,v,t\n" + each(keys, k -> stamp + "," + k + ",0.1," + stamp + text + "\n"));
            scene.world.runFor(50);
        }

        for (int again = 0; again < 6; again++) {
            send("m" + again % 2, "ts\n" + each(100, n -> first + 210_000 + n + "\n"));
        }
        scene.world.runFor(30_000);
        scene.subscribe(0, "above");
        scene.world.runFor(5000);

        assertThat(scene.await(scene.node(0).status()).stoppedQueries()).isEmpty();
        assertThat(scene.windows().map(ResultLine.Window::rowCount))
                .hasSize(seconds)
                .containsOnly(keys);
    }

    private void send(String stream, String csv) {
        Bytes body = Bytes.of(csv.getBytes(StandardCharsets.UTF_8));
        scene.await(scene.node(0).ingest(stream, RecordFormat.CSV, body, null));
    }

    private static String each(int count, IntFunction<String> text) {
        return IntStream.range(0, count).mapToObj(text).collect(Collectors.joining());
    }
}
