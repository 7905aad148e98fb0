package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.Member;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.Machine;
import dev.millrace.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** Nodes that a cluster should be able to do without. */
final class AwkwardNodesTest {
    @Test
    void aNodeThatRunsATenthOfTheTimeLosesItsShards() {
        Scene scene = new Scene(5, "SELECT id FROM s");
        Machine throttled = scene.machine(4);
        assertThat(status(scene).shards()).anyMatch(shard -> shard.replicas().contains(throttled.address()));

        for (int turn = 0; turn < 200; turn++) {
            var unused = scene.ingest(0, turn, 1);
            throttled.pause();
            scene.world.runFor(180);
            throttled.resume();
            scene.world.runFor(20);
        }

        assertThat(status(scene).shards()).noneMatch(shard -> shard.replicas().contains(throttled.address()));
    }

    @KnownBug(value = "L23", shows = "has had no tick")
    @Test
    void oneOfTwoNodesCanBeDeclaredLost() {
        Scene scene = new Scene(2, "SELECT id FROM s");
        Host gone = scene.fleet.hosts().get(1);
        gone.hold();
        gone.machine().kill();
        scene.world.runFor(5000);

        var unused = scene.node(0).setStanding(gone.address(), Member.Standing.LOST);
        scene.world.runFor(30_000);

        assertThat(scene.await(scene.ingest(0, 1, 1)).accepted()).isEqualTo(1);
    }

    @Test
    void statusTellsWhenEveryDiskIsSlow() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        scene.fleet.hosts().forEach(host -> host.machine().disk().setLatencyMicros(300_000, 100));
        for (int request = 0; request < 200; request++) {
            var unused = scene.ingest(0, 1, 1);
            scene.world.runFor(100);
        }

        assertThat(status(scene).problems())
                .as("what status says of slow disks")
                .anyMatch(problem -> problem.contains("disk"));

        scene.fleet.hosts().forEach(host -> host.machine().disk().setLatencyMicros(1000, 100));
        scene.world.runFor(5000);
        assertThat(status(scene).problems()).noneMatch(problem -> problem.contains("disk"));
    }

    private static ClusterStatus status(Scene scene) {
        return scene.await(scene.node(0).status());
    }
}
