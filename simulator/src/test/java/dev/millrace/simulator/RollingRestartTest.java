package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.simulator.fleet.Host;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Nodes that are told before they stop. */
class RollingRestartTest {
    /** Well under the time that it takes to notice that a leader has gone. */
    private static final long SHORT_WAIT_MS = 100;

    @Test
    void aLeaderHandsOverSoThatNoRecordWaitsForAnElection() {
        for (int nodes : new int[] {3, 5}) {
            Scene scene = new Scene(nodes, "SELECT id FROM s");
            for (long id = 0; id < nodes; id++) {
                int leader = leaderOf(scene);
                long askedAtMs = scene.world.nowMs();
                scene.await(((Node) scene.node(leader)).prepareToStop());
                scene.machine(leader).kill();
                int other = (leader + 1) % nodes;
                long stoppedAt = scene.world.wallMs();

                assertThat(scene.await(scene.node(other).status()).leader())
                        .isNotEqualTo(scene.machine(leader).address());
                assertThat(scene.world.nowMs() - askedAtMs).isLessThan(SHORT_WAIT_MS);
                assertThat(scene.await(scene.ingest(other, id, 1)).acceptedAt())
                        .isLessThan(stoppedAt + 2 * SHORT_WAIT_MS);
                scene.awaitReady();
            }
            scene.subscribe(0);
            scene.world.runFor(1000);
            assertThat(scene.results())
                    .isEqualTo(LongStream.range(0, nodes).boxed().toList());
        }
    }

    @Test
    void aNodeWithNothingToHandOverMayStopAtOnce() {
        for (int nodes : new int[] {1, 3}) {
            Scene scene = new Scene(nodes, "SELECT id FROM s");
            int leader = leaderOf(scene);
            long askedAtMs = scene.world.nowMs();

            scene.await(((Node) scene.node((leader + 1) % nodes)).prepareToStop());

            assertThat(scene.world.nowMs() - askedAtMs).isLessThan(5);
            assertThat(leaderOf(scene)).isEqualTo(leader);
        }
    }

    @Test
    void aLeaderWhoseSuccessorDiesStillStops() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        int leader = leaderOf(scene);
        scene.machine((leader + 1) % 3).pause();
        scene.machine((leader + 2) % 3).pause();

        assertThat(scene.world.runUntil(((Node) scene.node(leader)).prepareToStop()::isDone, 600))
                .isTrue();
    }

    private static int leaderOf(Scene scene) {
        String address = scene.await(scene.node(0).status()).leader();
        return scene.fleet.hosts().stream().map(Host::address).toList().indexOf(address);
    }
}
