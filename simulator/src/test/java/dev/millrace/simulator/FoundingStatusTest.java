package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FoundingStatusTest {
    @Test
    void aNewClusterIsReadyOnlyOnceItsFoundersHaveJoined() {
        World world = new World(1);
        Fleet fleet = new Fleet(world, Shape.ofNodes(3), line -> {});
        List<ClusterStatus> seen = new ArrayList<>();

        for (int step = 0; step < 2000; step++) {
            world.runFor(5);
            for (Host host : fleet.hosts()) {
                NodeApi node = host.node();
                if (node != null) {
                    var unused = node.status().thenAccept(seen::add);
                }
            }
        }

        assertThat(seen)
                .filteredOn(ClusterStatus::ready)
                .isNotEmpty()
                .allMatch(status -> status.nodes().size() == 3);
    }
}
