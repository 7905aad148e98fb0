package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Priority;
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
    private static final long FLOOD_MS = 16_000;
    private static final long REQUEST_GAP_MS = 5;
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
    void aLongFloodCutsNoNodeOffFromTheTicks() {
        scene.world.network().setBandwidth((from, to) -> true, 1 << 18);
        scene.subscribe(1, "total");
        SplittableRandom random = new SplittableRandom(1);
        List<CompletableFuture<Ack>> replies = new ArrayList<>();
        for (int request = 0; request < 4 * FLOOD_MS / REQUEST_GAP_MS; request++) {
            int node = request % 3;
            replies.add(scene.ingest(node, random.longs(ROWS)));
            scene.world.runFor(REQUEST_GAP_MS);
            assertThat(((Node) scene.node(node)).ticks().silenceMs()).isLessThan(Ticks.CUT_OFF_MS);
        }
        assertThat(replies).anyMatch(CompletableFuture::isCompletedExceptionally);
    }

    /** The links are full, so results are seconds late. But they keep coming, wherever in a window the flood begins. */
    @ParameterizedTest
    @ValueSource(longs = {0, 500})
    void resultsKeepComingThroughALongFlood(long startMs) {
        scene.world.runFor(startMs);
        scene.world.network().setBandwidth((from, to) -> true, 1 << 20);
        scene.subscribe(1, "total");
        SplittableRandom random = new SplittableRandom(1);
        List<CompletableFuture<Ack>> replies = new ArrayList<>();
        for (int request = 0; request < FLOOD_MS / REQUEST_GAP_MS; request++) {
            int node = request % 3;
            scene.world.after(request * REQUEST_GAP_MS, () -> replies.add(scene.ingest(node, random.longs(ROWS))));
        }
        long end = scene.world.wallMs() + FLOOD_MS;
        followUntil(end - FLOOD_MS / 2);
        int early = scene.results().size();
        followUntil(end);
        assertThat(early).as("windows in the first half of the flood").isPositive();
        assertThat(scene.results().size() - early).as("windows in the second").isPositive();
        scene.world.network().setBandwidth((from, to) -> true, 1 << 30);
        followUntil(end + 15_000);

        assertThat(replies).allMatch(CompletableFuture::isDone).anyMatch(CompletableFuture::isCompletedExceptionally);
        long accepted = replies.stream()
                .filter(reply -> !reply.isCompletedExceptionally())
                .count();
        long unknown =
                replies.stream().filter(HeldUpReadersTest::hasUnknownOutcome).count();
        ClusterView view = ((Node) scene.node(0)).view();
        assertThat(scene.results().stream().mapToLong(Long::longValue).sum())
                .isEqualTo(view.nextOffset(0))
                .isBetween(accepted * ROWS, (accepted + unknown) * ROWS);
        // Without it they would come less often, and in some floods not at all.
        assertThat(view.catalog().liveStreams())
                .filteredOn(stream -> stream.schema().isDerived())
                .extracting(StreamInfo::priorityOf)
                .containsExactly(Priority.HIGH);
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

    /** As a client does, it resumes when a node that is called slow sends it away. */
    private void followUntil(long time) {
        for (int node = 2; scene.world.wallMs() < time; scene.world.runFor(100)) {
            if (scene.lines.removeIf(HeldUpReadersTest::isFromASlowNode)) {
                long after =
                        scene.windows().mapToLong(ResultLine.Window::end).max().orElse(0);
                scene.subscribe(node++ % 3, "total", after);
            }
            assertThat(scene.lines)
                    .filteredOn(ResultLine.Failed.class::isInstance)
                    .isEmpty();
        }
    }

    private static boolean isFromASlowNode(ResultLine line) {
        return line instanceof ResultLine.Failed failed
                && failed.error().code() == ErrorCode.UNAVAILABLE
                && "this node is slow; resume on another node"
                        .equals(failed.error().getMessage());
    }

    private static boolean hasUnknownOutcome(CompletableFuture<Ack> reply) {
        return reply.handle((ack, error) -> error instanceof MillraceException failure
                        && failure.code().httpStatus() == 503)
                .join();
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
                LEFT JOIN (SELECT 0 FROM replay UNION ALL SELECT COUNT(*) FROM TUMBLE(replay, ts, INTERVAL '1' SECOND) GROUP BY window_end) USING (window_end)""");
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
