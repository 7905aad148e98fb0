package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.records.ErrorCode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CrewTest {
    private static final int NODES = 24;
    private static final int RECORDS_PER_REQUEST = 50;

    private final Scene scene = new Scene(
            NODES, "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end");

    private long offered;

    @Test
    void aLightLoadThatEntersEverywhereIsFoldedByAFew() {
        scene.subscribe(0);
        load(2000);
        long[] before = foldedByNode();
        load(1000);
        long[] after = foldedByNode();

        assertThat(IntStream.range(0, NODES)
                        .filter(node -> after[node] > before[node])
                        .count())
                .isBetween(2L, 5L);
        assertEveryRecordCounted();
    }

    @Test
    void othersStandInForACrewThatIsBackedUp() {
        scene.subscribe(0);
        load(16_000);
        long[] before = foldedByNode();
        List<Integer> crew = IntStream.range(0, NODES)
                .filter(node -> before[node] > 0)
                .boxed()
                .toList();
        crew.forEach(node -> scene.machine(node).setCpuTaskMicros(100_000));
        load(2000);
        crew.forEach(node -> scene.machine(node).setCpuTaskMicros(20));
        long[] after = foldedByNode();

        long byOthers = IntStream.range(0, NODES)
                .filter(node -> !crew.contains(node))
                .mapToLong(node -> after[node])
                .sum();
        long byCrew =
                crew.stream().mapToLong(node -> after[node] - before[node]).sum();
        assertThat(byOthers).isGreaterThan(byCrew);
        assertEveryRecordCounted();
    }

    @Test
    void aNodeThatIsShortOfCpuIsSparedAndSendsItsSubscribersAway() {
        int slow = NODES - 1;
        scene.subscribe(slow);
        hinderWhileLoading(slow, 3000);
        long before = foldedByNode()[slow];
        hinderWhileLoading(slow, 8000);

        assertThat(foldedByNode()[slow]).isEqualTo(before);
        assertThat(scene.lines)
                .last()
                .isInstanceOfSatisfying(
                        ResultLine.Failed.class,
                        failed -> assertThat(failed.error().code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    private void hinderWhileLoading(int node, long forMs) {
        for (long ms = 0; ms < forMs; ms += 30) {
            var unused = scene.ingest(0, ms, RECORDS_PER_REQUEST);
            scene.machine(node).pause();
            scene.world.runFor(28);
            scene.machine(node).resume();
            scene.world.runFor(2);
        }
    }

    private void load(long forMs) {
        for (long ms = 0; ms < forMs; ms += 100) {
            for (int node = 0; node < NODES; node++) {
                var unused = scene.ingest(node, ms, RECORDS_PER_REQUEST).thenAccept(ack -> offered += ack.accepted());
            }
            scene.world.runFor(100);
        }
    }

    private long[] foldedByNode() {
        scene.world.runFor(1000);
        List<ClusterStatus.NodeStatus> nodes =
                scene.await(scene.node(0).status()).nodes();
        return IntStream.range(0, NODES)
                .mapToLong(node -> nodes.stream()
                        .filter(status ->
                                status.address().equals(scene.machine(node).address()))
                        .flatMap(status -> status.steps().stream())
                        .filter(counts -> counts.step().equals("fold"))
                        .mapToLong(counts -> counts.ranHere() + counts.ranForOthers())
                        .sum())
                .toArray();
    }

    private void assertEveryRecordCounted() {
        scene.world.runFor(3000);
        assertThat(scene.results().stream().mapToLong(Long::longValue).sum())
                .isPositive()
                .isEqualTo(offered);
    }
}
