package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.ticks.Ticks;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has stood still, in a long turn or a collection, has heard nothing. That does not show that it is cut off. */
final class OwnStallsTest {
    /** At first it is reading stored results, and later it follows live ones. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 5, 20, 60, 500})
    void itKeepsItsSubscriptions(int openForMs) {
        Scene scene = new Scene(1, "SELECT id FROM s");
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(15_000);
        scene.subscribe(0, "q", 0);
        scene.world.runFor(openForMs);

        scene.machine(0).pause();
        scene.world.runFor(3_000);
        scene.machine(0).resume();
        scene.world.runFor(3_000);
        scene.await(scene.ingest(0, 2, 1));
        scene.world.runFor(1_000);

        assertThat(scene.lines).noneMatch(ResultLine.Failed.class::isInstance);
        assertThat(scene.results()).containsExactly(1L, 2L);
    }

    /** Every node stands still, at each stage of a statement's way. */
    @ParameterizedTest
    @CsvSource({"1, CREATE STREAM other (k INT)", "1, SHOW STREAMS", "3, SHOW STREAMS"})
    void itAnswersTheStatementsThatItHadBegun(int nodes, String statement) {
        for (int runsForMs = 0; runsForMs < 12; runsForMs++) {
            Scene scene = new Scene(nodes, "SELECT id FROM s");
            var reply = scene.node(0).sql(statement, null);
            scene.world.runFor(runsForMs);

            IntStream.range(0, nodes).forEach(node -> scene.machine(node).pause());
            scene.world.runFor(7_000);
            IntStream.range(0, nodes).forEach(node -> scene.machine(node).resume());

            assertThat(scene.await(reply)).hasSize(1);
        }
    }

    /** Its sender may have given up, and sent others since. */
    @Test
    void itSendsNoOldStatementAgain() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        List<String> others =
                List.of(scene.machine(1).address(), scene.machine(2).address());
        scene.world.network().partitionOneWay(List.of(scene.machine(0).address()), others);
        var reply = scene.node(0).sql("CREATE STREAM stale (k INT)", null);
        scene.world.runFor(100);
        scene.machine(0).pause();
        scene.world.runFor(60_000);
        scene.world.network().heal();
        scene.machine(0).resume();
        scene.world.runFor(2 * Ticks.SUBMIT_WITHIN_MS);

        assertThat(reply).isCompletedExceptionally();
        assertThat(scene.rows(1, "SHOW STREAMS LIKE 'stale'")).isEmpty();
    }

    @Test
    void itStillEndsThemIfItWasCutOffMeanwhile() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        scene.subscribe(0);
        scene.world.runFor(500);

        scene.machine(0).pause();
        scene.world
                .network()
                .partitionOneWay(
                        List.of(scene.machine(1).address(), scene.machine(2).address()),
                        List.of(scene.machine(0).address()));
        scene.world.runFor(10_000);
        scene.machine(0).resume();
        scene.world.runFor(Ticks.CUT_OFF_MS + 150);

        assertThat(scene.lines).last().isInstanceOf(ResultLine.Failed.class);
    }
}
