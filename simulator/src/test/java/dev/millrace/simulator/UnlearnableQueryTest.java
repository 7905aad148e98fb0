package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.ProducerNumber;
import dev.millrace.simulator.fleet.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query ends every node that learns it, at every start. It can be dropped, and the other queries lose nothing. */
class UnlearnableQueryTest {
    private static final int FATAL_BYTES = 5000;
    private static final String COUNT = "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) ";

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, false", "3, true"})
    void itCanBeDropped(int nodes, boolean hasRows) {
        Scene scene = new Scene(nodes, COUNT + "GROUP BY window_end");
        scene.await(scene.ingest(0, LongStream.range(0, 7)));
        scene.world.runFor(25_000);
        String create = "CREATE QUERY p AS " + COUNT + "WHERE id IN (0" + LargeStateTest.each(1, 3000, n -> "," + n)
                + ") GROUP BY window_end";
        if (hasRows) {
            // It has given a window, and becomes fatal only at a restart.
            scene.sql(0, create);
            scene.await(scene.ingest(0, LongStream.range(0, 5)));
            scene.world.runFor(1500);
        }
        scene.fleet.hosts().forEach(host -> host.machine().endOnLearning(FATAL_BYTES));
        if (hasRows) {
            scene.fleet.hosts().forEach(host -> host.machine().kill());
        } else {
            var unused = scene.node(0).sql(create, null);
        }
        scene.world.runFor(20_000);

        assertThat(sendUntilDone(scene, "DROP QUERY p"))
                .as("the DROP is acknowledged")
                .isTrue();
        scene.world.runFor(130_000);
        if (hasRows) {
            // Its last windows may have been given, so only an operator may give them up.
            assertThat(scene.await(scene.node(0).status()).problems())
                    .anyMatch(problem -> problem.contains("accept-loss"));
            scene.await(scene.node(0).acceptLoss());
            scene.world.runFor(60_000);
        }
        scene.awaitReady();
        NodeApi first = scene.node(0);
        scene.subscribe(0);
        scene.await(scene.ingest(0, LongStream.range(0, 3)));
        scene.world.runFor(3000);

        assertThat(scene.results()).isEqualTo(hasRows ? List.of(7L, 5L, 3L) : List.of(7L, 3L));
        assertThat(scene.lines)
                .noneMatch(line -> line instanceof ResultLine.Stopped || line instanceof ResultLine.Lost);
        assertThat(scene.node(0)).isSameAs(first);

        scene.fleet.hosts().forEach(host -> host.machine().kill());
        assertThat(scene.world.runUntil(() -> scene.fleet.hosts().get(0).node() != null, 5000))
                .isTrue();
        NodeApi restarted = scene.node(0);
        scene.world.runFor(5000);
        scene.subscribe(0);
        scene.await(scene.ingest(0, LongStream.range(0, 4)));
        scene.world.runFor(3000);
        assertThat(scene.results()).endsWith(4L);
        assertThat(scene.node(0)).as("a later start is an ordinary one").isSameAs(restarted);
    }

    private static boolean sendUntilDone(Scene scene, String statement) {
        for (int second = 0; second < 60; second++) {
            Host host = scene.fleet.hosts().get(0);
            NodeApi node = host.node();
            CompletableFuture<?> reply =
                    node == null ? new CompletableFuture<>() : node.sql(statement, new ProducerNumber("operator", 0));
            scene.world.runFor(1000);
            if (reply.isDone() && !reply.isCompletedExceptionally()) {
                return true;
            }
        }
        return false;
    }
}
