package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.records.Ack;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReroutingTest {
    private static final int RECORDS_PER_REQUEST = 500;

    private final Scene scene =
            new Scene(5, "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end");
    private final List<CompletableFuture<Ack>> replies = new ArrayList<>();

    @Test
    void workLeavesANodeWhileItIsSlow() {
        scene.subscribe(1);
        StepCounts healthy = loadFirstNode();
        scene.machine(0).setCpuTaskMicros(60_000);
        StepCounts slow = loadFirstNode();
        scene.machine(0).setCpuTaskMicros(20);
        scene.world.runFor(3000);

        assertThat(healthy.ranHere()).isPositive();
        assertThat(healthy.routedOn()).isZero();
        assertThat(slow.routedOn()).isGreaterThan(4 * (slow.ranHere() - healthy.ranHere()));
        assertThat(IntStream.range(1, 5)
                        .mapToLong(node -> ingestCounts(node).ranForOthers())
                        .sum())
                .isGreaterThanOrEqualTo(slow.routedOn());
        assertThat(replies).allMatch(CompletableFuture::isDone);
        long accepted = replies.stream()
                .filter(reply -> !reply.isCompletedExceptionally())
                .count();
        assertThat(scene.results().stream().mapToLong(Long::longValue).sum()).isEqualTo(accepted * RECORDS_PER_REQUEST);
    }

    private StepCounts loadFirstNode() {
        for (int request = 0; request < 250; request++) {
            replies.add(scene.ingest(0, request, RECORDS_PER_REQUEST));
            scene.world.runFor(20);
        }
        scene.world.runFor(1000);
        return ingestCounts(0);
    }

    private StepCounts ingestCounts(int node) {
        return scene.await(scene.node(node).status()).nodes().stream()
                .filter(status -> status.address().equals(scene.machine(node).address()))
                .flatMap(status -> status.steps().stream())
                .filter(counts -> counts.step().equals("ingest"))
                .findAny()
                .orElseThrow();
    }
}
