package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.simulator.check.Accounted;
import dev.millrace.simulator.fleet.Shape;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RestoredForksTest {
    private static final long HEAP_BYTES = 8 << 20;
    private static final int ALARMS = 24;

    /** A node comes back with a smaller heap. Nothing is sent after that, so only checkpoints can fill its room. */
    @Test
    void forksWaitForRoomBeforeTheyRestoreTheirCheckpoints() {
        Scene scene = sceneOfForkedAlarms();

        restart(scene, 0, HEAP_BYTES * 3 / 8);
        scene.world.runFor(10_000);

        assertThat(windowBytes(scene)).isPositive();
        assertThat(status(scene).problems()).anyMatch(problem -> problem.contains("wait for room"));
        assertThat(status(scene).stoppedQueries()).isEmpty();

        restart(scene, 0, HEAP_BYTES);
        scene.awaitReady();
        assertThat(status(scene).problems()).isEmpty();
    }

    @Test
    void whenEveryNodeComesBackSmallerSomeQueriesStopAndTheRestGoOn() {
        Scene scene = sceneOfForkedAlarms();

        IntStream.range(0, 3).forEach(node -> restart(scene, node, HEAP_BYTES * 3 / 8));
        scene.world.runFor(50_000);

        assertThat(status(scene).stoppedQueries())
                .hasSizeBetween(1, ALARMS * 2 / 3)
                .allMatch(stop -> stop.reason().contains("no node has room"));
        assertThat(status(scene).problems()).noneMatch(problem -> problem.contains("wait for room"));
        assertThat(status(scene).shards()).allMatch(shard -> shard.lagMs() < 2000);
    }

    /** To try it would end a real node, and again after each start, so that the way out would never open. */
    @Test
    void aStoppedForkThatIsLargerThanAllTheRoomWaitsForAnOperator() {
        Scene scene = new Scene(
                Shape.ofNodes(3).withHeap(4 * HEAP_BYTES),
                "SELECT COUNT(*) AS n FROM HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '1' HOUR)"
                        + " GROUP BY window_end, id ORDER BY n LIMIT 1");
        scene.subscribe(1);
        for (long first = 0; windowBytes(scene) < HEAP_BYTES / 4; first += 500) {
            scene.await(scene.ingest(0, LongStream.range(first, first + 500)));
            scene.world.runFor(300);
        }
        scene.world.runFor(25_000);
        List<Long> given = scene.windows().map(ResultLine.Window::end).toList();

        long smallBytes = windowBytes(scene) * 5 / 4;
        IntStream.range(0, 3).forEach(node -> restart(scene, node, smallBytes));
        assertThat(scene.world.runUntil(() -> scene.machine(0).isUp(), 10_000)).isTrue();
        assertThat(scene.world.runUntil(() -> windowBytes(scene) > smallBytes / 2, 70_000))
                .isFalse();
        assertThat(status(scene).problems()).anyMatch(problem -> problem.contains("accept-loss"));

        IntStream.range(0, 3).forEach(node -> restart(scene, node, 4 * HEAP_BYTES));
        scene.world.runFor(20_000);
        scene.lines.clear();
        scene.subscribe(1);
        scene.world.runFor(2000);
        assertThat(scene.windows().map(ResultLine.Window::end)).containsAll(given);
        assertThat(scene.lines).anyMatch(ResultLine.Stopped.class::isInstance);
    }

    private static Scene sceneOfForkedAlarms() {
        Scene scene = new Scene(Shape.ofNodes(3).withHeap(HEAP_BYTES), "SELECT id FROM s WHERE id < 0");
        scene.sql(
                0,
                IntStream.range(0, ALARMS)
                        .mapToObj(n -> "CREATE ALARM a" + n + " ON s PER id RAISE WHEN id > " + n + " FOR 1 HOUR")
                        .collect(Collectors.joining(";")));
        for (long first = 0; windowBytes(scene) < HEAP_BYTES / 4; first += 20) {
            assertThat(first).isLessThan(10_000);
            scene.await(scene.ingest(0, LongStream.range(first, first + 20)));
            scene.world.runFor(100);
        }
        new Accounted(scene.fleet, Set.of());
        scene.world.runFor(25_000);
        assertThat(status(scene).stoppedQueries()).isEmpty();
        assertThat(status(scene).heavyQueries().stream()
                        .map(ClusterStatus.HeavyQuery::query)
                        .distinct())
                .hasSize(ALARMS);
        return scene;
    }

    private static void restart(Scene scene, int node, long heapBytes) {
        scene.machine(node).setMemory(heapBytes, heapBytes);
        scene.machine(node).kill();
    }

    private static ClusterStatus status(Scene scene) {
        return scene.await(scene.node(1).status());
    }

    private static long windowBytes(Scene scene) {
        return scene.machine(0).memory().share(MemoryUse.WINDOWS).usedBytes();
    }
}
