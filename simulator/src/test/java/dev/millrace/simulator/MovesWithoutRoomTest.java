package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.Member;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Four nodes hold alarms that three could not. Copies that the cluster can do without cost no query its life. */
final class MovesWithoutRoomTest {
    private static final int ALARMS = 60;
    private static final int KEYS = 2000;
    private static final String NO_ROOM = "no other node has room";

    private final Scene scene = new Scene(Shape.ofNodes(4).withHeap(8 << 20), "SELECT id FROM s WHERE id < 0");
    private final Host last = scene.fleet.hosts().get(3);

    @Test
    void aNodeThatIsDownForLongStopsNothing() {
        fillRoomsTo(0.7);
        last.hold();
        last.machine().kill();
        scene.world.runFor(60_000);
        assertThat(status().stoppedQueries()).isEmpty();
        assertThat(status().problems()).anyMatch(problem -> problem.contains(NO_ROOM));

        last.release();
        scene.awaitReady();
        scene.world.runFor(20_000);
        assertThat(status().stoppedQueries()).isEmpty();
        assertThat(status().problems()).isEmpty();
    }

    @Test
    void aDrainWaitsForRoom() {
        fillRoomsTo(0.7);
        scene.await(scene.node(0).setStanding(last.address(), Member.Standing.DRAINING));
        scene.world.runFor(60_000);
        assertThat(status().stoppedQueries()).isEmpty();
        assertThat(status().problems()).anyMatch(problem -> problem.contains(NO_ROOM));

        IntStream.range(0, ALARMS / 2).forEach(n -> scene.sql(0, "DROP ALARM a" + n));
        scene.world.runFor(60_000);
        assertThatAllShardsHaveLeft();
    }

    @Test
    void whereThereIsRoomItsShardsStillMove() {
        fillRoomsTo(0.45);
        last.hold();
        last.machine().kill();
        scene.world.runFor(60_000);
        assertThatAllShardsHaveLeft();
    }

    private void assertThatAllShardsHaveLeft() {
        assertThat(status().shards()).noneMatch(shard -> shard.replicas().contains(last.address()));
        assertThat(status().problems()).noneMatch(problem -> problem.contains(NO_ROOM));
        assertThat(status().stoppedQueries()).isEmpty();
    }

    private void fillRoomsTo(double share) {
        scene.sql(
                0,
                IntStream.range(0, ALARMS)
                        .mapToObj(n ->
                                "CREATE ALARM a%d ON s PER id WHERE id BETWEEN %d AND %d RAISE WHEN SILENT FOR 1 HOUR"
                                        .formatted(n, n * KEYS, (n + 1) * KEYS - 1))
                        .collect(Collectors.joining(";")));
        for (long first = 0; first < ALARMS * KEYS && meanShare() < share; first += 500) {
            scene.await(scene.ingest(0, LongStream.range(first, first + 500)));
            scene.world.runFor(2_000);
            if (meanShare() >= share) {
                // A split holds some state twice for a while.
                scene.world.runFor(20_000);
            }
        }
        assertThat(meanShare()).isGreaterThanOrEqualTo(share);
        assertThat(status().stoppedQueries()).as("before the fault").isEmpty();
    }

    private double meanShare() {
        return scene.fleet.hosts().stream()
                .map(host -> host.machine().memory().share(MemoryUse.WINDOWS))
                .mapToDouble(room -> (double) room.usedBytes() / room.limitBytes())
                .average()
                .orElseThrow();
    }

    private ClusterStatus status() {
        return scene.await(scene.node(0).status());
    }
}
