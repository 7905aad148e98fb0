package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import dev.millrace.simulator.fleet.Shape;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The lanes for slides such as 0.25 and 0.7 s open with their first query, whatever state the cluster is in by then. */
class OddSlidesTest {
    private static final String ODD =
            "CREATE QUERY odd AS SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '%s' SECOND) GROUP BY window_end";
    private static final String IDLE = "SELECT id FROM s WHERE id < 0";

    @ParameterizedTest
    @CsvSource({"0.25, QUARTER_SECONDS", "1.5, QUARTER_SECONDS", "0.7, TENTH_SECONDS"})
    void aLaneOpensAfterTheLogWasCutAndWithANodeDown(String slide, Lane lane) {
        Scene scene = new Scene(3, IDLE);
        scene.world.runFor(40_000);
        assertThat(view(scene).cut().time()).isPositive();
        assertThat(view(scene).shards()).isEqualTo(ShardId.ORDINARY);
        scene.fleet.hosts().get(2).hold();
        scene.machine(2).kill();
        scene.world.runFor(3000);

        scene.sql(0, ODD.formatted(slide));
        send(scene, 20);
        scene.fleet.hosts().get(2).release();
        scene.awaitReady();
        scene.fleet.hosts().get(1).hold();
        scene.machine(1).kill();
        scene.world.runFor(3000);
        send(scene, 20);
        scene.subscribe(2, "odd");
        scene.world.runFor(3000);

        assertThat(view(scene).shards()).containsAll(ShardId.allOf(lane).toList());
        assertThat(scene.results().stream().mapToLong(Long::longValue).sum()).isEqualTo(40);
    }

    @Test
    void itsFirstQueryIsMarkedByAStallThatBeganBeforeIt() {
        Scene scene = new Scene(1, IDLE);
        send(scene, 20);
        scene.fleet.hosts().get(0).hold();
        scene.machine(0).kill();
        scene.world.runFor(3000);
        scene.fleet.hosts().get(0).release();
        scene.awaitReady();
        assertThat(view(scene).spells(0).delayedBefore()).isGreaterThan(scene.world.wallMs() + 200);

        scene.sql(0, ODD.formatted("0.7"));
        send(scene, 1);
        scene.subscribe(0, "odd");
        scene.world.runFor(3000);

        assertThat(scene.windows()).singleElement().matches(ResultLine.Window::gap);
    }

    @Test
    void itsFirstQueryCanForkAtOnceAndRejoinsIt() {
        Scene scene = new Scene(Shape.ofNodes(3).withShardBudget(9), IDLE);
        scene.world.runFor(40_000);
        scene.sql(0, ODD.formatted("0.1"));
        scene.subscribe(0, "odd");
        scene.world.runFor(500);
        assertThat(ShardId.allOf(Lane.TENTH_SECONDS)).allMatch(view(scene).shardMap()::hasCheckpoints);

        send(scene, 100);
        assertThat(view(scene).shardMap().workingForks()).hasSize(1);
        scene.world.runFor(20_000);
        send(scene, 5);
        scene.world.runFor(1000);

        assertThat(view(scene).shardMap().workingForks()).isEmpty();
        assertThat(view(scene).catalog().findLives("odd"))
                .hasSize(2)
                .allMatch(life -> life.shard().lane() == Lane.TENTH_SECONDS);
        assertThat(scene.results().stream().mapToLong(Long::longValue).sum()).isEqualTo(105);
    }

    private static void send(Scene scene, int records) {
        for (int record = 0; record < records; record++) {
            scene.await(scene.ingest(0, record, 1));
            scene.world.runFor(50);
        }
    }

    private static ClusterView view(Scene scene) {
        return ((Node) scene.node(0)).view();
    }
}
