package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.Member;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An operator who waits for the status before taking away each node must never take a fork's last copies. */
final class ForkCopiesTest {
    private static final long DISK_BYTES_PER_SECOND = 500_000;

    private final Scene scene = new Scene(
            Shape.ofNodes(18).withShardBudget(9),
            "SELECT COUNT(*) AS n, REPEAT('x', 60000) AS filler FROM HOP(s, accepted_at, INTERVAL '0.2' SECOND, INTERVAL '2' SECOND) GROUP BY window_end");

    @ParameterizedTest
    @EnumSource(names = {"LOST", "DRAINING"})
    void theStatusWaitsUntilAForkHasAllItsCopies(Member.Standing standing) {
        load(15_000);
        String fork = status().heavyQueries().get(0).shard();
        Host leaving = hostOf(status().shards().stream()
                .filter(shard -> shard.shard().equals(fork))
                .findFirst()
                .orElseThrow()
                .replicas()
                .get(0));
        long resultBytes = resultBytes(leaving.machine(), fork);
        scene.fleet.hosts().forEach(host -> host.machine().disk().setBandwidth(DISK_BYTES_PER_SECOND));
        if (standing == Member.Standing.LOST) {
            leaving.hold();
            leaving.machine().kill();
            load(3000);
        }

        scene.await(scene.node(0).setStanding(leaving.address(), standing));
        for (int waitedMs = 0; !mayGoOn(leaving, standing); waitedMs += 100) {
            assertThat(waitedMs).isLessThan(120_000);
            load(100);
        }

        assertThat(scene.fleet.hosts())
                .filteredOn(host -> !host.equals(leaving) && resultBytes(host.machine(), fork) >= resultBytes)
                .hasSizeGreaterThanOrEqualTo(3);
    }

    private boolean mayGoOn(Host leaving, Member.Standing standing) {
        ClusterStatus status = status();
        return standing == Member.Standing.LOST
                ? status.ready()
                : status.nodes().stream()
                        .anyMatch(node -> node.address().equals(leaving.address())
                                && node.state().equals("drained"));
    }

    private static long resultBytes(Machine machine, String fork) {
        return machine.disk().usedBytes("results/" + fork + "/");
    }

    private Host hostOf(String address) {
        return scene.fleet.hosts().stream()
                .filter(host -> host.address().equals(address))
                .findFirst()
                .orElseThrow();
    }

    private void load(long durationMs) {
        for (long ms = 0; ms < durationMs; ms += 100) {
            var unused = scene.ingest(0, 1, 1);
            scene.world.runFor(100);
        }
    }

    private ClusterStatus status() {
        return scene.await(scene.node(0).status());
    }
}
