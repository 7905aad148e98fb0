package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Ack;
import dev.millrace.simulator.fleet.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two pairs of five nodes lose sight of each other, and the fifth still reaches all. */
class BridgedPartitionTest {
    private static final int QUERIES = 16;

    private final Scene scene = new Scene(5, "SELECT id FROM s");

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void everyShardKeepsUp(int bridge) {
        IntStream.range(0, QUERIES)
                .forEach(n -> scene.sql(
                        0,
                        "CREATE QUERY q" + n + " AS SELECT id + " + n + " AS x FROM s WHERE id * " + (n + 2) + " > 1"));
        List<String> ring =
                new ArrayList<>(scene.fleet.hosts().stream().map(Host::address).toList());
        ring.remove(bridge);
        List<CompletableFuture<Ack>> acks = new ArrayList<>();
        scene.world.every(50, () -> IntStream.range(0, 5).forEach(node -> acks.add(scene.ingest(node, 1, 1))));
        scene.world.runFor(1000);

        scene.world.network().partition(ring.subList(0, 2), ring.subList(2, 4));
        scene.world.runFor(15_000);

        assertThat(scene.await(scene.node(bridge).status()).shards()).allMatch(shard -> shard.lagMs() < 2000);
        assertThat(acks.subList(acks.size() - 200, acks.size() - 100))
                .allMatch(ack -> ack.isDone() && !ack.isCompletedExceptionally());
    }
}
