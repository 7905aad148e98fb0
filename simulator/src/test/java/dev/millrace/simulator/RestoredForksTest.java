package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.simulator.check.Accounted;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.testkit.KnownBug;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RestoredForksTest {
    private static final long HEAP_BYTES = 8 << 20;
    private static final int ALARMS = 24;

    /** A node comes back with a smaller heap. Nothing is sent after that, so only checkpoints can fill its room. */
    @KnownBug("C6")
    @Test
    void forksWaitForRoomBeforeTheyRestoreTheirCheckpoints() {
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
        assertThat(scene.await(scene.node(0).status()).stoppedQueries()).isEmpty();
        assertThat(scene.await(scene.node(0).status()).heavyQueries().stream()
                        .map(ClusterStatus.HeavyQuery::query)
                        .distinct())
                .hasSize(ALARMS);

        scene.machine(0).setMemory(HEAP_BYTES * 3 / 8, HEAP_BYTES * 3 / 8);
        scene.machine(0).kill();
        scene.world.runFor(10_000);

        assertThat(windowBytes(scene)).isPositive();
    }

    private static long windowBytes(Scene scene) {
        return scene.machine(0).memory().share(MemoryUse.WINDOWS).usedBytes();
    }
}
