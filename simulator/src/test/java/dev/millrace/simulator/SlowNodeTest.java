package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.Ack;
import dev.millrace.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SlowNodeTest {
    private static final int RECORDS_PER_REQUEST = 100;
    private static final int SLIDES_IN_WINDOW = 10;

    private static final String COUNT =
            "SELECT COUNT(*) AS n FROM HOP(s, accepted_at, INTERVAL '0.2' SECOND, INTERVAL '2' SECOND) GROUP BY window_end";

    private final List<CompletableFuture<Ack>> replies = new ArrayList<>();

    @Test
    void shardsLeaveANodeThatStaysSlowButNotOneThatStumbles() {
        Scene scene = new Scene(5, COUNT);
        scene.subscribe(0);
        List<String> replicas = replicasOfQuery(scene);
        Machine slow = scene.world.machine(replicas.get(0));

        slow.setCpuTaskMicros(300_000);
        load(scene, 1000);
        slow.setCpuTaskMicros(20);
        load(scene, 10_000);
        assertThat(replicasOfQuery(scene)).isEqualTo(replicas);

        slow.setCpuTaskMicros(300_000);
        load(scene, 10_000);
        assertThat(status(scene).shards())
                .allSatisfy(shard ->
                        assertThat(shard.replicas()).hasSize(ClusterView.COPIES).doesNotContain(slow.address()));
        assertEveryRecordCounted(scene);
    }

    private void load(Scene scene, long durationMs) {
        for (long ms = 0; ms < durationMs; ms += 100) {
            replies.add(scene.ingest(4, ms, RECORDS_PER_REQUEST));
            scene.world.runFor(100);
        }
    }

    private void assertEveryRecordCounted(Scene scene) {
        scene.world.runFor(5000);
        assertThat(replies).allSatisfy(reply -> assertThat(reply).isCompleted());
        assertThat(scene.windows().map(ResultLine.Window::end).toList())
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(scene.results().stream().mapToLong(Long::longValue).sum())
                .isEqualTo((long) replies.size() * RECORDS_PER_REQUEST * SLIDES_IN_WINDOW);
    }

    private List<String> replicasOfQuery(Scene scene) {
        load(scene, 1000);
        String shard = scene.windows().findFirst().orElseThrow().query().shard().toString();
        return status(scene).shards().stream()
                .filter(status -> status.shard().equals(shard))
                .findAny()
                .orElseThrow()
                .replicas();
    }

    private static ClusterStatus status(Scene scene) {
        return scene.await(scene.node(0).status());
    }
}
