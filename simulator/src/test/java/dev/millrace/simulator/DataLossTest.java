package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.simulator.fleet.Host;
import org.junit.jupiter.api.Test;

class DataLossTest {
    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void statusNamesResultsThatEveryReplicaHasLost() {
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(25_000);
        assertThat(scene.await(scene.node(0).status()).problems()).isEmpty();
        for (Host host : scene.fleet.hosts()) {
            host.machine().kill();
            host.machine().disk().deleteAll("results/");
        }
        scene.world.runFor(15_000);

        assertThat(scene.await(scene.node(0).status()).problems())
                .isNotEmpty()
                .allMatch(problem -> problem.contains("Every replica of shard"));
    }

    @Test
    void resultsStopAtABatchWhoseEveryCopyIsGone() {
        scene.await(scene.ingest(0, 1, 1));
        // Past the next checkpoint, so that only the second record has to be computed again.
        scene.world.runFor(11_000);
        Ack lost = scene.await(scene.ingest(0, 2, 1));
        scene.world.runFor(100);
        for (Host host : scene.fleet.hosts()) {
            host.machine().kill();
            host.machine().disk().deleteAll("batches/");
        }
        scene.world.runFor(2000);

        scene.subscribe(1);
        scene.world.runFor(10_000);

        assertThat(scene.results()).containsExactly(1L);
        assertThat(scene.lines)
                .filteredOn(ResultLine.Progress.class::isInstance)
                .allMatch(line -> ((ResultLine.Progress) line).time() <= lost.acceptedAt());
        assertThat(scene.lines).last().isInstanceOfSatisfying(ResultLine.Failed.class, failed -> {
            assertThat(failed.error().code()).isEqualTo(ErrorCode.DATA_LOST);
            assertThat(failed.error()).hasMessageContaining("every copy");
        });
        assertThat(scene.await(scene.node(0).status()).problems())
                .anyMatch(problem -> problem.contains("results have stopped"));
    }
}
