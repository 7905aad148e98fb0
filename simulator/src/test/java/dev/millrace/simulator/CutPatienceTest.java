package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.simulator.world.FakeDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cut waits for a replica that is down, but that must not keep the disks full. */
class CutPatienceTest {
    @Test
    void aDeadReplicaThatNoNodeHasRoomToReplaceDoesNotHoldTheLog() {
        Scene scene = new Scene(4, "SELECT id FROM s");
        scene.world.runFor(11_000);
        scene.fleet.hosts().get(2).hold();
        scene.machine(2).kill();
        for (int node : List.of(0, 1, 3)) {
            FakeDisk disk = scene.machine(node).disk();
            disk.setCapacityBytes(disk.usedBytes() + (20 << 20));
        }
        scene.world.runFor(90_000);

        ClusterView view = ((Node) scene.node(0)).view();
        assertThat(view.cut().time()).isGreaterThan(view.time() - 35_000);
    }
}
