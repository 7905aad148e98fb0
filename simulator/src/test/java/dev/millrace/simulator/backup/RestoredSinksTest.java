package dev.millrace.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.view.Sink;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.World;
import org.junit.jupiter.api.Test;

class RestoredSinksTest {
    private final World world = new World(1);

    /** The nodes reach no receiver, so each post counts as failed. */
    @Test
    void aRestoredSinkSendsNothingUntilItIsResumed() {
        MemoryStore store = new MemoryStore();
        Site source = Site.ofNewCluster(world, Shape.ofNodes(3));
        String sink =
                "CREATE SINK %s FROM quiet WITH (connector = 'http', url = 'http://127.0.0.1/', format = 'json');";
        source.ask(node -> node.sql(
                "CREATE STREAM s (id INT); CREATE ALARM quiet ON s RAISE WHEN SILENT FOR 20 SECONDS;"
                        + sink.formatted("early"),
                null));
        source.backUp(store);
        source.ask(node -> node.sql(sink.formatted("late"), null));
        world.runFor(25_000);
        source.backUp(store);

        Site restored = Site.ofEmptyNodes(world, "new", Shape.ofNodes(1)).restore(store);
        world.runFor(10_000);
        assertThat(failedPosts(restored)).isZero();
        assertThat(restored.view().sinks().all())
                .hasSize(2)
                .allMatch(Sink::paused)
                .allMatch(each -> each.progress().parcel() != null)
                .map(Sink::progress)
                .isEqualTo(
                        source.view().sinks().all().stream().map(Sink::progress).toList());
        restored.ask(node -> node.sql("ALTER SINK late RESUME", null));
        world.runFor(1_000);
        assertThat(failedPosts(restored)).isPositive();
    }

    private static long failedPosts(Site site) {
        return site.ask(node -> ((Node) node).vitals()).sinks().failed();
    }
}
