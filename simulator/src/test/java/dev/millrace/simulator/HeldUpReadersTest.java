package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.records.Ack;
import dev.millrace.records.Name;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query over results, while those cannot get through to it. */
class HeldUpReadersTest {
    private static final int ROWS = 2_000;
    private static final long REPLAY_START = 1_700_000_000_000L;

    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @BeforeEach
    void countTheAlertsRows() {
        scene.sql(
                0,
                "CREATE QUERY total AS SELECT COUNT(*) AS n FROM TUMBLE(q, window_end, INTERVAL '1' SECOND) GROUP BY window_end");
    }

    @Test
    void aFloodThatIsRefusedDoesNotKeepResultsOut() {
        scene.world.network().setBandwidth((from, to) -> true, 1 << 20);
        scene.subscribe(1, "total");
        SplittableRandom random = new SplittableRandom(1);
        List<CompletableFuture<Ack>> replies = new ArrayList<>();
        for (int request = 0; request < 1_500; request++) {
            replies.add(scene.ingest(request % 3, random.longs(ROWS)));
            scene.world.runFor(3);
        }
        assertThat(scene.results()).as("windows given during the flood").isNotEmpty();
        scene.world.runFor(10_000);

        assertThat(replies).allMatch(CompletableFuture::isDone).anyMatch(CompletableFuture::isCompletedExceptionally);
        long accepted = replies.stream()
                .filter(reply -> !reply.isCompletedExceptionally())
                .count();
        assertThat(scene.results().stream().mapToLong(Long::longValue).sum()).isEqualTo(accepted * ROWS);
    }

    @Test
    void statusNamesAnInputThatIsNotGettingThrough() {
        holdUpALargeWindow();
        scene.world.runFor(12_000);
        assertThat(scene.await(scene.node(0).status()).problems())
                .anyMatch(problem -> problem.contains("The queries that read q have had none"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP QUERY top", "DROP QUERY counts CASCADE", "DROP STREAM replay CASCADE"})
    void aDropRightAfterAnAckGivesTheWindowsThatItClosed(String drop) {
        closeTwoWindowsUnderTwoLayers();
        scene.sql(2, drop);
        scene.world.runFor(1_000);

        assertThat(scene.results()).containsExactly(1L, 1L);
        assertThat(scene.lines)
                .anyMatch(ResultLine.Ended.class::isInstance)
                .noneMatch(ResultLine.Stopped.class::isInstance);
    }

    @Test
    void aReadRightAfterAnAckCoversTheWindowsThatItClosed() {
        closeTwoWindowsUnderTwoLayers();

        assertThat(scene.await(scene.node(2).keptResults(Name.unquoted("top"))).through())
                .isGreaterThanOrEqualTo(REPLAY_START + 2_000);
    }

    @Test
    void aReaderThatIsHeldUpCannotBeReadAndEndsInAnError() {
        scene.subscribe(1, "total");
        holdUpALargeWindow();
        scene.world.runFor(1_000);
        CompletableFuture<KeptResults> read = scene.node(2).keptResults(Name.unquoted("total"));
        scene.world.runFor(4_000);
        assertThat(read).isCompletedExceptionally();

        scene.sql(2, "DROP QUERY total");
        scene.world.runFor(1_000);
        assertThat(scene.lines)
                .anyMatch(ResultLine.Stopped.class::isInstance)
                .noneMatch(ResultLine.Ended.class::isInstance);
    }

    private void closeTwoWindowsUnderTwoLayers() {
        scene.sql(0, """
                CREATE STREAM replay (ts TIMESTAMP, WATERMARK FOR ts AS ts);
                CREATE QUERY counts AS SELECT COUNT(*) AS n FROM TUMBLE(replay, ts, INTERVAL '1' SECOND) GROUP BY window_end;
                CREATE QUERY top AS SELECT n FROM (SELECT n FROM counts)""");
        scene.subscribe(1, "top");
        scene.world.runFor(2_000);
        String csv = "ts\n%d\n%d\n%d".formatted(REPLAY_START, REPLAY_START + 1_000, REPLAY_START + 2_100);
        scene.await(
                scene.node(0).ingest("replay", RecordFormat.CSV, Bytes.of(csv.getBytes(StandardCharsets.UTF_8)), null));
    }

    private void holdUpALargeWindow() {
        scene.world.runFor(1_000);
        // With no room for windows, a large one must wait.
        scene.fleet.hosts().stream()
                .map(host -> host.machine().memory().share(MemoryUse.WINDOWS))
                .forEach(room -> room.take(room.limitBytes() + 1));
        scene.await(scene.ingest(0, 1, 130_000));
    }

    @Test
    void resultsThatArePurgedBeforeTheyAreReadStopTheirReaders() {
        // The replay never begins, so the other branch waits for it.
        scene.sql(0, """
                CREATE STREAM replay (ts TIMESTAMP, WATERMARK FOR ts AS ts);
                CREATE QUERY both AS SELECT q.id FROM q
                LEFT JOIN (SELECT COUNT(*) FROM TUMBLE(replay, ts, INTERVAL '1' SECOND) GROUP BY window_end) USING (window_end)""");
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(500);
        scene.sql(0, "PURGE QUERY q");
        // Past a checkpoint, or a restart would work the window out again.
        scene.world.runFor(12_000);
        scene.fleet.hosts().forEach(host -> host.machine().kill());
        scene.world.runFor(5_000);
        scene.subscribe(1, "both");
        scene.world.runFor(500);
        assertThat(scene.lines)
                .filteredOn(ResultLine.Stopped.class::isInstance)
                .singleElement()
                .asString()
                .contains("its input q no longer has results");
    }
}
