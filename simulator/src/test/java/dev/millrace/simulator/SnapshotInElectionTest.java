package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.simulator.fleet.Host;
import org.junit.jupiter.api.Test;

final class SnapshotInElectionTest {
    @Test
    void aSnapshotThatFallsDueInAnElectionStopsNoNode() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        for (Host killed : scene.fleet.hosts()) {
            killed.hold();
            killed.machine().kill();
            for (int ms = 0; ms < 2000; ms++) {
                for (Host host : scene.fleet.hosts()) {
                    if (host != killed && host.node() instanceof Node node) {
                        node.takeSnapshot();
                    }
                }
                scene.world.runFor(1);
            }
            killed.release();
            scene.awaitReady();
        }
        assertThat(scene.await(scene.node(0).status()).ready()).isTrue();
    }
}
