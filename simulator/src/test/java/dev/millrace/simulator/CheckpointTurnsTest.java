package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.simulator.fleet.Shape;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a long stall every fork must save at once, and most of them wait for a turn. */
class CheckpointTurnsTest {
    private static final long HEAP_BYTES = 8 << 20;
    private static final int QUERIES = 12;

    /** Every record has an id of its own, so these queries have no rows. */
    private static final String DOUBLES =
            "CREATE QUERY q%1$d AS SELECT id FROM TUMBLE(s, accepted_at, INTERVAL '2' MINUTE)"
                    + " WHERE id >= -%1$d GROUP BY window_end, id HAVING COUNT(*) > 1";

    private final Scene scene = new Scene(Shape.ofNodes(1).withHeap(HEAP_BYTES), "SELECT id FROM s WHERE id < 0");
    private long nextId;

    @ParameterizedTest
    @ValueSource(ints = {1000, 3000})
    void aCheckpointThatWaitedHasNoLaterRecordsInIt(int killAfterMs) {
        scene.sql(0, IntStream.range(0, QUERIES).mapToObj(DOUBLES::formatted).collect(Collectors.joining(";")));
        while (scene.machine(0).memory().share(MemoryUse.WINDOWS).usedBytes() < HEAP_BYTES / 5) {
            assertThat(nextId).isLessThan(20_000);
            send(50);
        }
        trickle(8000);
        assertThat(scene.await(scene.node(0).status()).heavyQueries()).hasSizeGreaterThanOrEqualTo(QUERIES / 2);

        scene.machine(0).pause();
        scene.world.runFor(22_000);
        scene.machine(0).setBackgroundWaitMicros(50_000);
        scene.machine(0).resume();
        scene.world.runFor(30);
        trickle(killAfterMs);
        scene.machine(0).setBackgroundWaitMicros(0);
        // The first start saves as it replays the stall, and the second goes on from what that saved.
        restart();
        restart();

        IntStream.range(0, QUERIES).forEach(number -> scene.subscribe(0, "q" + number));
        scene.world.runFor(120_000);
        assertThat(scene.await(scene.node(0).status()).stoppedQueries()).isEmpty();
        assertThat(scene.lines).noneMatch(ResultLine.Failed.class::isInstance);
        assertThat(scene.lines.get(scene.lines.size() - 1))
                .isInstanceOfSatisfying(
                        ResultLine.Progress.class,
                        progress -> assertThat(progress.time()).isGreaterThan(scene.world.wallMs() - 5000));
        assertThat(scene.results()).isEmpty();
    }

    private void restart() {
        scene.machine(0).kill();
        scene.world.runFor(1000);
        scene.awaitReady();
    }

    private void trickle(long forMs) {
        for (long untilMs = scene.world.wallMs() + forMs; scene.world.wallMs() < untilMs; ) {
            send(1);
        }
    }

    private void send(int records) {
        scene.await(scene.ingest(0, LongStream.range(nextId, nextId + records)));
        nextId += records;
        scene.world.runFor(50);
    }
}
