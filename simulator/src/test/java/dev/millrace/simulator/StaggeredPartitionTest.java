package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.testkit.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Of five nodes, one loses all but the leader. It takes a record, and then the leader is cut off with it. */
class StaggeredPartitionTest {
    private static final long LAST_OF_THE_TWO = 7;

    private final Scene scene = new Scene(5, "SELECT id FROM s");
    private final List<String> all =
            scene.fleet.hosts().stream().map(Host::address).toList();
    private final int leader = all.indexOf(status(0).leader());
    private final int follower = (leader + 4) % 5;
    private final int inMajority = (leader + 1) % 5;

    @KnownBug("C30")
    @Test
    void theMajorityGoesOn() {
        cut();
        scene.subscribe(inMajority);
        scene.await(scene.ingest(inMajority, 8, 1));
        scene.world.runFor(2_000);

        assertThat(scene.results()).endsWith(8L);
    }

    @Test
    void statusNamesTheNodesThatResultsWaitForUntilTheyReturn() {
        cut();
        for (int second = 0; second < 60; second += 3) {
            assertThat(status(inMajority).problems())
                    .anySatisfy(problem -> assertThat(problem)
                            .contains("no copy of some records of stream s", all.get(leader), all.get(follower)));
            scene.world.runFor(3_000);
        }

        scene.world.network().heal();
        scene.world.runFor(5_000);
        assertThat(status(inMajority).problems()).noneMatch(problem -> problem.contains("no copy"));
        scene.subscribe(inMajority);
        scene.world.runFor(1_000);
        assertThat(scene.results()).containsExactly(LAST_OF_THE_TWO);
    }

    private void cut() {
        List<String> majority = IntStream.range(0, 5)
                .filter(node -> node != leader && node != follower)
                .mapToObj(all::get)
                .toList();
        scene.world.network().partition(List.of(all.get(follower)), majority);
        scene.world.runUntil(scene.ingest(follower, LAST_OF_THE_TWO, 1)::isDone, 1_000);
        scene.world.network().partition(List.of(all.get(leader), all.get(follower)), majority);
        scene.world.runFor(8_000);
    }

    private ClusterStatus status(int node) {
        return scene.await(scene.node(node).status());
    }
}
