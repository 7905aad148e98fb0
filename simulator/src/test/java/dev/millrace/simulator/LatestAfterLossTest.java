package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.RaisedNow;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.FakeDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Look-ups of a query with DISTINCT ON, whose record for key 2 is acknowledged and then lost. */
class LatestAfterLossTest {
    private static final String LATEST = "SELECT DISTINCT ON (id) id FROM s ORDER BY id, accepted_at DESC";
    private static final long PAST_A_CHECKPOINT_MS = 11_000;

    private final Scene scene = new Scene(3, LATEST);

    @BeforeEach
    void keepOneRow() {
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(PAST_A_CHECKPOINT_MS);
    }

    @Test
    void theyAreMarkedOnceALostBatchIsGivenUp() {
        scene.await(scene.ingest(0, 2, 1));
        scene.world.runFor(100);
        for (Host host : scene.fleet.hosts()) {
            host.machine().kill();
            host.machine().disk().deleteAll("batches/");
        }
        scene.world.runFor(10_000);
        scene.await(scene.node(2).acceptLoss());
        scene.world.runFor(3000);

        assertMarkedUntilCreatedAgain();
    }

    @Test
    void theyAreMarkedAfterARestore() {
        List<FakeDisk.Image> backup = scene.fleet.hosts().stream()
                .map(host -> host.machine().disk().copy())
                .toList();
        scene.await(scene.ingest(0, 2, 1));
        for (int node = 0; node < 3; node++) {
            scene.machine(node).kill();
            scene.machine(node).disk().restoreFileByFile(backup.get(node));
        }
        scene.world.runFor(10_000);

        assertMarkedUntilCreatedAgain();
    }

    @Test
    void anOutageThatLosesNothingMarksNothing() {
        scene.await(scene.ingest(0, 2, 1));
        restartAll();

        assertThat(onEachNode()).allMatch(rows -> rows.rowCount() == 2 && !rows.gap());
    }

    private void assertMarkedUntilCreatedAgain() {
        assertThat(onEachNode()).allMatch(rows -> rows.rowCount() == 1).allMatch(RaisedNow::gap);
        scene.world.runFor(60_000);
        restartAll();
        assertThat(onEachNode()).allMatch(RaisedNow::gap);

        scene.sql(0, "DROP QUERY q; CREATE QUERY q AS " + LATEST);
        scene.await(scene.ingest(0, 3, 1));
        assertThat(onEachNode()).allMatch(rows -> rows.rowCount() == 1 && !rows.gap());
    }

    private void restartAll() {
        scene.fleet.hosts().forEach(host -> host.machine().kill());
        scene.world.runFor(10_000);
    }

    private List<RaisedNow> onEachNode() {
        return IntStream.range(0, 3)
                .mapToObj(node -> scene.await(scene.node(node).latest("q", new Lookup.Parts(0, Lookup.PARTS))))
                .map(lines -> ((ResultLine.Raised) lines.get(0)).keys())
                .toList();
    }
}
