package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.records.Ack;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A query over results, while those cannot get through to it. */
class HeldUpReadersTest {
    private static final int ROWS = 2_000;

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
        scene.world.runFor(1_000);
        // With no room for windows, a large one must wait.
        scene.fleet.hosts().stream()
                .map(host -> host.machine().memory().share(MemoryUse.WINDOWS))
                .forEach(room -> room.take(room.limitBytes() + 1));
        scene.await(scene.ingest(0, 1, 130_000));
        scene.world.runFor(12_000);
        assertThat(scene.await(scene.node(0).status()).problems())
                .anyMatch(problem -> problem.contains("The queries that read q have had none"));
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
