package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Ack;
import dev.millrace.records.ResultValues;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** CREATE OR REPLACE QUERY, ALTER STREAM and DROP STREAM, while records flow. */
class LiveChangesTest {
    /** A column of SHOW QUERIES. */
    private static final int REPLACING = 8;

    private final List<CompletableFuture<Ack>> replies = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1000, 1000", "200, 3000", "3000, 200", "600, 1000", "70, 130", "0, 1000", "1000, 0", "0, 0"})
    void aReplacedQueryCountsEveryRecordOnce(int oldSizeMs, int newSizeMs) {
        Scene scene = new Scene(3, count(oldSizeMs, "before"));
        scene.subscribe(1);
        load(scene, 1130);
        replace(scene, count(newSizeMs, "after"));
        load(scene, 7000);
        scene.world.runFor(4000);

        assertThat(scene.windows().mapToLong(LiveChangesTest::counted).sum()).isEqualTo(replies.size());
        assertThat(scene.windows().map(ResultLine.Window::end)).isSorted().doesNotHaveDuplicates();
        assertThat(scene.windows()
                        .map(window -> window.query().columnNames().get(0))
                        .distinct())
                .containsExactly("before", "after");
        assertThat(scene.windows().skip(1)).noneMatch(ResultLine.Window::isPartial);
        assertThat(scene.lines).noneMatch(ResultLine.Ended.class::isInstance);
        List<Long> live = scene.results();
        scene.lines.clear();
        scene.subscribe(2);
        scene.world.runFor(1000);
        assertThat(scene.results()).isEqualTo(live);
    }

    @Test
    void aWaitingReplacementCanBeRepeatedReplacedOrWithdrawn() {
        Scene scene = new Scene(3, count(60_000, "a"));

        StatementResult first = replace(scene, count(120_000, "b"));
        assertThat(replace(scene, count(120_000, "b"))).isEqualTo(first);
        replace(scene, count(180_000, "c"));
        assertThat(scene.rows(1, "DESCRIBE q")).map(row -> row.get(0)).containsExactly("c");
        assertThat(scene.rows(1, "SHOW QUERIES")).map(row -> row.get(REPLACING)).containsExactly(true);
        replace(scene, count(60_000, "a"));
        assertThat(scene.rows(1, "SHOW QUERIES")).map(row -> row.get(REPLACING)).containsExactly(false);
        assertThatThrownBy(() -> replace(scene, count(86_399_999, "d"))).hasMessageContaining("would not end together");
    }

    @Test
    void aReplacedLifeExpiresAndItsHeirDoesNot() {
        Scene scene = new Scene(1, "SELECT id FROM s");
        String brief = "CREATE OR REPLACE QUERY p WITH (retention = '1 second') AS ";
        scene.sql(0, brief + count(1000, "a") + ";" + brief + count(1000, "b") + ";" + brief + count(1000, "c"));
        load(scene, 40_000);

        assertThat(scene.rows(0, "DESCRIBE p")).map(row -> row.get(0)).containsExactly("c");
    }

    @Test
    void aNewColumnIsNullInOldRowsAndUnknownToOldQueries() {
        Scene scene = new Scene(3, "SELECT accepted_at FROM s");
        scene.subscribe(0);
        scene.await(scene.ingest(0, 1, 1));
        scene.sql(0, "ALTER STREAM s ADD COLUMN seen TIMESTAMP");
        scene.sql(1, "CREATE QUERY p AS SELECT seen FROM s");
        Ack text = scene.await(ingest(scene, 2, "{\"id\": 2, \"seen\": 5}"));
        Ack oldBinary = scene.await(scene.ingest(1, 3, 1));
        scene.world.runFor(1000);

        assertThat(scene.results()).hasSize(3).endsWith(text.acceptedAt(), oldBinary.acceptedAt());
        scene.lines.clear();
        scene.subscribe(0, "p");
        scene.world.runFor(1000);
        assertThat(scene.results()).containsExactly(5L, null);
        assertThatThrownBy(() -> scene.sql(0, "ALTER STREAM s ADD seen INT"))
                .hasMessageContaining("already has the column seen TIMESTAMP");
    }

    @Test
    void aStreamIsDroppedOnlyWithItsQueriesAndItsNameStartsAfresh() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        scene.subscribe(1);
        scene.await(scene.ingest(0, 7, 1));

        assertThatThrownBy(() -> scene.sql(0, "DROP STREAM s"))
                .hasMessageContaining("s is read by query q; drop its queries first, or add CASCADE");
        assertThat(scene.sql(0, "DROP STREAM s CASCADE").droppedQueries()).containsExactly("q");
        assertThat(scene.sql(1, "DROP STREAM s").droppedQueries()).isEmpty();
        assertThatThrownBy(() -> scene.await(scene.ingest(2, 8, 1))).hasMessageContaining("no stream named s");
        assertThatThrownBy(() -> scene.sql(0, "DROP STREAM never")).hasMessageContaining("no such stream");
        scene.sql(0, "CREATE STREAM s (other INT); CREATE QUERY q AS SELECT other FROM s");
        assertThat(scene.await(ingest(scene, 2, "{\"other\": 9}")).firstOffset())
                .isZero();
        scene.world.runFor(1000);

        assertThat(scene.results()).containsExactly(7L, 9L);
        assertThat(scene.lines).filteredOn(ResultLine.Ended.class::isInstance).hasSize(1);
    }

    @Test
    void aNodeThatHasYetToHearOfADropDoesNotReadTheOldRecords() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        scene.await(scene.ingest(0, 7, 1));
        StreamInfo old = scene.await(scene.node(2).stream("s"));

        scene.sql(0, "DROP STREAM s CASCADE");
        assertThatThrownBy(() -> scene.await(scene.node(2).read(old, 0))).hasMessageContaining("no stream named s");
        scene.sql(0, "CREATE STREAM s (other INT)");
        assertThatThrownBy(() -> scene.await(scene.node(2).read(old, 0))).hasMessageContaining("a new stream");
    }

    /** A size of 0 gives an alert. */
    private static String count(int sizeMs, String column) {
        return sizeMs == 0
                ? "SELECT 1 AS " + column + " FROM s"
                : "SELECT COUNT(*) AS " + column + " FROM TUMBLE(s, accepted_at, INTERVAL '" + sizeMs
                        + " ms') GROUP BY window_end";
    }

    private static long counted(ResultLine.Window window) {
        return window.rowCount() * (Long) ResultValues.read(new ByteReader(window.rows()));
    }

    private static StatementResult replace(Scene scene, String select) {
        return scene.sql(0, "CREATE OR REPLACE QUERY q AS " + select);
    }

    private static CompletableFuture<Ack> ingest(Scene scene, int node, String json) {
        return scene.node(node).ingest("s", RecordFormat.NDJSON, Bytes.of(json.getBytes(StandardCharsets.UTF_8)), null);
    }

    private void load(Scene scene, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 15) {
            replies.add(scene.ingest(0, elapsedMs, 1));
            scene.world.runFor(15);
        }
    }
}
