package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.Ack;
import dev.millrace.simulator.fleet.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitTest {
    private static final int NODES = 24;
    private static final int RECORDS_PER_REQUEST = 100;

    /** It costs 10 units a second, so two of them are large and yet within the budget. */
    private static final String COUNT =
            "SELECT COUNT(*) AS n FROM HOP(s, accepted_at, INTERVAL '0.2' SECOND, INTERVAL '0.2' SECOND) GROUP BY window_end";

    private final Scene scene = new Scene(Shape.ofNodes(NODES).withShardBudget(32), COUNT);
    private final List<CompletableFuture<Ack>> replies = new ArrayList<>();

    @Test
    void aPartitionThatStaysLateGivesAwayOneOfTwoLargeQueries() {
        scene.sql(0, "CREATE QUERY twin AS " + COUNT);
        scene.subscribe(0, "q");
        load(5000);
        assertThat(shardsOfWindows()).hasSize(1);

        setCpuTaskMicros(shardsOfWindows().get(0), 120_000);
        load(8000);
        setCpuTaskMicros(shardsOfWindows().get(0), 20);
        scene.world.runFor(3000);

        assertThat(shardsOfWindows()).hasSize(2).noneMatch(shard -> shard.lane().isHeavy());
        assertThat(scene.results().stream().mapToLong(Long::longValue).sum())
                .isEqualTo((long) replies.size() * RECORDS_PER_REQUEST);
    }

    @Test
    void aLoneLargeQueryStaysSinceItWouldBeAsLateAnywhere() {
        scene.subscribe(0, "q");
        load(1000);
        setCpuTaskMicros(shardsOfWindows().get(0), 120_000);
        load(8000);

        assertThat(shardsOfWindows()).hasSize(1);
    }

    private void load(long forMs) {
        for (long ms = 0; ms < forMs; ms += 100) {
            replies.add(scene.ingest(0, ms, RECORDS_PER_REQUEST));
            scene.world.runFor(100);
        }
    }

    private List<ShardId> shardsOfWindows() {
        return scene.lines.stream()
                .filter(ResultLine.Window.class::isInstance)
                .map(line -> ((ResultLine.Window) line).query().shard())
                .distinct()
                .toList();
    }

    private void setCpuTaskMicros(ShardId shard, long micros) {
        List<String> replicas = scene.await(scene.node(0).status()).shards().stream()
                .filter(status -> status.shard().equals(shard.toString()))
                .flatMap(status -> status.replicas().stream())
                .toList();
        IntStream.range(0, NODES)
                .mapToObj(scene::machine)
                .filter(machine -> replicas.contains(machine.address()))
                .forEach(machine -> machine.setCpuTaskMicros(micros));
    }
}
