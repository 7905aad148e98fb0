package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A query that the cluster has served is still served after the cluster's own moves, a restart, or an operator's order. */
final class QueriesThatFitTest {
    @Test
    void aForkOfManyCheapAlarmsCatchesUp() {
        Scene scene = new Scene(3, "SELECT id FROM s WHERE id < 0");
        scene.sql(
                0,
                IntStream.range(0, 100)
                        .mapToObj(n -> "CREATE ALARM a" + n + " WITH (backfill = '1 second') ON s PER id WHERE k = " + n
                                + " RAISE WHEN id < 0")
                        .collect(Collectors.joining(";")));
        scene.world.runFor(25_000);
        scene.fleet.hosts().stream().map(Host::machine).forEach(machine -> machine.setBackgroundWaitMicros(2_000_000));
        loadEachTick(scene, 6_000);
        scene.fleet.hosts().stream().map(Host::machine).forEach(machine -> machine.setBackgroundWaitMicros(500));
        assertThat(status(scene).shards()).anyMatch(shard -> shard.lagMs() > 3_000);

        loadEachTick(scene, 15_000);
        assertThat(status(scene).shards()).allMatch(shard -> shard.lagMs() < 300);
    }

    @Test
    void aStormThatReturnsDuringARejoinStopsNothing() {
        Scene scene = new Scene(
                Shape.ofNodes(3).withHeap(4 << 20),
                "SELECT id FROM HOP(s, accepted_at, INTERVAL '5 s', INTERVAL '30 s') GROUP BY window_end, id HAVING COUNT(*) > 5");
        scene.subscribe(1);
        Catalog catalog = ((Node) scene.node(0)).view().catalog();
        sendKeys(scene, 25_000);
        scene.world.runFor(30_000);
        assertThat(status(scene).stoppedQueries()).as("after the first storm").isEmpty();
        assertThat(scene.world.runUntil(() -> !catalog.understudies().isEmpty(), 200_000))
                .isTrue();

        sendKeys(scene, 25_000);
        scene.world.runFor(200_000);
        assertThat(status(scene).stoppedQueries()).isEmpty();
        assertThat(scene.lines).allMatch(ResultLine.Progress.class::isInstance);
        assertThat(status(scene).heavyQueries()).as("it has rejoined since").isEmpty();
    }

    @Test
    void acknowledgingEveryKeyDoesNotStopALargeAlarm() {
        Scene scene = new Scene(Shape.ofNodes(3).withHeap(8 << 20), "SELECT id FROM s WHERE id < 0");
        scene.sql(0, "CREATE ALARM a ON s PER id RAISE WHEN id >= 0 REPORT 1 AS one");
        sendKeys(scene, 5_000);
        scene.world.runFor(5_000);
        assertThat(status(scene).stoppedQueries()).as("before the order").isEmpty();

        scene.sql(0, "ACKNOWLEDGE ALARM a");
        scene.world.runFor(20_000);
        assertThat(status(scene).stoppedQueries()).isEmpty();
    }

    @Test
    void norDoesItStopAnotherQuery() {
        Scene scene = new Scene(
                Shape.ofNodes(1).withHeap(8 << 20),
                "SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '1' DAY) GROUP BY window_end, id");
        IntStream.range(0, 5)
                .forEach(n -> scene.sql(
                        0, "CREATE ALARM a" + n + " ON s PER id RAISE WHEN id >= -" + n + " REPORT 1 AS one"));
        MemoryAccount.Share room = scene.machine(0).memory().share(MemoryUse.WINDOWS);
        for (long first = 0; first < 10_000 && room.usedBytes() < room.limitBytes() * 2 / 3; first += 100) {
            scene.await(scene.ingest(0, LongStream.range(first, first + 100).map(id -> id * 1_000_003)));
            scene.world.runFor(2_000);
        }
        scene.world.runFor(10_000);
        assertThat(status(scene).stoppedQueries()).as("before the orders").isEmpty();

        long usedBytes = room.usedBytes();
        IntStream.range(0, 5).forEach(n -> scene.sql(0, "ACKNOWLEDGE ALARM a" + n));
        scene.world.runFor(20_000);
        assertThat(status(scene).stoppedQueries())
                .as("stopped after the orders")
                .isEmpty();
        assertThat(room.usedBytes()).isLessThan(usedBytes + usedBytes / 100);
    }

    private static void loadEachTick(Scene scene, long durationMs) {
        for (long ms = 0; ms < durationMs; ms += 5) {
            var unused = scene.ingest(0, 1, 200);
            scene.world.runFor(5);
        }
    }

    private static void sendKeys(Scene scene, int keys) {
        for (long first = 0; first < keys; first += 100) {
            scene.await(scene.ingest(0, LongStream.range(first, first + 100).map(id -> id * 1_000_003)));
            scene.world.runFor(50);
        }
    }

    private static ClusterStatus status(Scene scene) {
        return scene.await(scene.node(0).status());
    }
}
