package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.engine.Engine;
import dev.millrace.records.Schema;
import dev.millrace.simulator.check.Accounted;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows whose state comes near the room that a node has for it. */
class TightWindowsTest {
    private static final long HEAP_BYTES = 4 << 20;
    private static final String IDLE = "SELECT id FROM s WHERE id < 0";
    private static final String MEDIAN =
            "SELECT PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY id) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' MINUTE) GROUP BY window_end";

    /** No record comes once the windows are filled, so it is the closing of them that makes the state grow. */
    @ParameterizedTest
    @ValueSource(ints = {300, 450, 600})
    void slidingWindowsThatCloseTogetherKeepToTheirShare(int groups) {
        Scene scene = new Scene(Shape.ofNodes(3).withHeap(HEAP_BYTES), IDLE);
        scene.sql(
                0,
                IntStream.range(0, 24)
                        .mapToObj(n -> "CREATE QUERY p" + n
                                + " AS SELECT COUNT(*) AS n, SUM(id) AS a, MIN(id) AS b, MAX(id) AS c, AVG(id) AS d"
                                + " FROM HOP(s, accepted_at, INTERVAL '10' SECOND, INTERVAL '20' SECOND) WHERE id > "
                                + n + " GROUP BY window_end, id HAVING COUNT(*) > 5")
                        .collect(Collectors.joining(";")));
        new Accounted(scene.fleet, Set.of());
        runToNextMultipleOf(scene, 10_000);
        send(scene, 0, groups);

        scene.world.runFor(45_000);

        assertThat(status(scene).shards()).allMatch(shard -> shard.lagMs() < 2000);
    }

    @Test
    void aQueryThatCannotBeSplitMayUseRoomThatIsFree() {
        Scene scene = new Scene(Shape.ofNodes(3).withHeap(HEAP_BYTES), MEDIAN);
        scene.subscribe(1);
        runToNextMultipleOf(scene, 60_000);
        long count = 0;
        for (;
                windowBytes(scene) < HEAP_BYTES / 9
                        && status(scene).stoppedQueries().isEmpty();
                count += 200) {
            send(scene, count, count + 200);
        }
        scene.world.runFor(60_000);

        assertThat(status(scene).stoppedQueries()).isEmpty();
        assertThat(scene.results()).containsExactly(count / 2 - 1);
    }

    @Test
    void aQueryThatCannotBeSplitStopsBeforeItsCheckpointHasNoRoom() {
        Scene scene = new Scene(Shape.ofNodes(3).withHeap(HEAP_BYTES), MEDIAN.replace("MINUTE", "HOUR"));
        scene.subscribe(1);
        for (long count = 0; status(scene).stoppedQueries().isEmpty(); count += 200) {
            assertThat(windowBytes(scene)).isLessThanOrEqualTo(HEAP_BYTES / 5);
            send(scene, count, count + 200);
        }
        scene.world.runFor(5000);

        assertThat(scene.lines).anyMatch(ResultLine.Stopped.class::isInstance);
    }

    /** A burst makes each of twelve queries five times as large, at some moment between two readings of their sizes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 130, 260, 650, 780})
    void aSuddenGrowthStopsNoMoreQueriesThanItMust(int phaseMs) {
        Scene scene =
                new Scene(Shape.ofNodes(1).withHeap(HEAP_BYTES), MEDIAN.replace("GROUP BY", "WHERE id < 0 GROUP BY"));
        scene.sql(
                0,
                IntStream.range(0, 12)
                        .mapToObj(n -> "CREATE QUERY p" + n
                                + " AS SELECT COUNT(*) AS n, STDDEV(id) AS a, MIN(id) AS b, MAX(id) AS c, AVG(id) AS d"
                                + " FROM HOP(s, accepted_at, INTERVAL '200 ms', INTERVAL '1' MINUTE) WHERE id > " + n
                                + " GROUP BY window_end, id ORDER BY n LIMIT 1")
                        .collect(Collectors.joining(";")));
        scene.await(scene.ingest(0, LongStream.range(-200, 0)));
        scene.await(scene.ingest(0, LongStream.range(0, 200)));
        scene.world.runFor(3000 + phaseMs);

        scene.await(scene.ingest(0, LongStream.range(200, 400)));
        scene.world.runFor(6000);

        // Each takes a tenth of the room, so seven fit in the three quarters that stops leave.
        assertThat(status(scene).stoppedQueries())
                .hasSizeBetween(1, 5)
                .allMatch(stop -> stop.query().startsWith("p"));
        assertThat(status(scene).shards()).allMatch(shard -> shard.lagMs() < 2000);
    }

    /** One query grows at a time, so no step is large enough to split the shard. */
    @Test
    void aCrowdOfSmallQueriesThatOverfillsItsShardSpreadsToOtherNodes() {
        Scene scene = new Scene(Shape.ofNodes(9).withHeap(8 * HEAP_BYTES), IDLE);
        Schema schema = ((Node) scene.node(0)).view().catalog().stream(0).schema();
        IntFunction<String> sql = n -> "CREATE QUERY p" + n + " AS SELECT COUNT(*) AS n, MAX(id + " + n + ") AS a"
                + " FROM TUMBLE(s, accepted_at, INTERVAL '2' MINUTE) WHERE id >= " + n + " AND id < " + (n + 1000)
                + " GROUP BY window_end, id HAVING COUNT(*) > 1";
        int[] firstIds = IntStream.iterate(0, n -> n + 1000)
                .filter(n ->
                        SqlCompiler.compile(sql.apply(n), name -> schema).get(0) instanceof Statement.CreateQuery query
                                && Engine.partitionOf(query.plan(), ClusterView.PARTITIONS) == 0)
                .limit(750)
                .toArray();
        Arrays.stream(firstIds).forEach(n -> scene.sql(0, sql.apply(n)));
        runToNextMultipleOf(scene, 120_000);
        for (int at = 0; at < firstIds.length; at++) {
            int n = firstIds[at];
            if (at % 25 == 0) {
                scene.subscribe(1, "p" + n);
            }
            scene.await(scene.ingest(0, LongStream.concat(LongStream.of(n), LongStream.range(n, n + 400))));
            scene.world.runFor(100);
        }
        assertThat(status(scene).stoppedQueries()).isEmpty();
        List<MemoryAccount.Share> rooms = scene.world.machines().stream()
                .map(machine -> machine.memory().share(MemoryUse.WINDOWS))
                .toList();
        assertThat(rooms.stream().mapToLong(MemoryAccount.Share::usedBytes).sum())
                .isGreaterThan(ClusterView.COPIES * rooms.get(0).limitBytes());
        scene.world.runFor(45_000);

        assertThat(scene.results()).hasSize(firstIds.length / 25).containsOnly(2L);
    }

    private static void send(Scene scene, long firstId, long untilId) {
        for (long id = firstId; id < untilId; id += 50) {
            scene.await(scene.ingest(0, LongStream.range(id, id + 50)));
            scene.world.runFor(100);
        }
    }

    private static void runToNextMultipleOf(Scene scene, long ms) {
        scene.world.runFor(ms - scene.world.wallMs() % ms + 100);
    }

    private static ClusterStatus status(Scene scene) {
        return scene.await(scene.node(0).status());
    }

    private static long windowBytes(Scene scene) {
        return scene.machine(0).memory().share(MemoryUse.WINDOWS).usedBytes();
    }
}
