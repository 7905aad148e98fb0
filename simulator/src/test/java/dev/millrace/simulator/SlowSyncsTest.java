package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.records.Ack;
import dev.millrace.simulator.fleet.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that the cluster cannot do without becomes slow. */
class SlowSyncsTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void everyRequestIsAcknowledgedUnderOneLeader(int nodes) {
        Scene scene = new Scene(nodes, "SELECT id FROM s");
        scene.subscribe(0);
        scene.world.runFor(5_000);
        ClusterStatus before = scene.await(scene.node(0).status());

        scene.fleet.hosts().forEach(host -> host.machine().disk().setLatencyMicros(600_000, 0));
        List<CompletableFuture<Ack>> acks = new ArrayList<>();
        for (int request = 0; request < 300; request++) {
            acks.add(scene.ingest(request % nodes, request, 1));
            scene.world.runFor(100);
        }
        scene.world.runFor(10_000);

        assertThat(acks).allMatch(ack -> ack.isDone() && !ack.isCompletedExceptionally());
        ClusterStatus after = scene.await(scene.node(0).status());
        assertThat(after.term()).isEqualTo(before.term());
        assertThat(scene.windows().mapToLong(window -> window.rowCount()).sum()).isEqualTo(acks.size());
    }

    @Test
    void aLeaderWaitsForTheDiskOfItsOnlyFollower() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        scene.world.runFor(5_000);
        ClusterStatus before = scene.await(scene.node(0).status());
        int leader = scene.fleet.hosts().stream().map(Host::address).toList().indexOf(before.leader());
        scene.machine((leader + 1) % 3).pause();
        scene.world.runFor(4_000);

        scene.machine((leader + 2) % 3).disk().setLatencyMicros(600_000, 0);
        for (int request = 0; request < 8; request++) {
            assertThat(scene.await(scene.ingest(leader, request, 1)).accepted()).isOne();
        }

        assertThat(scene.await(scene.node(leader).status()).term()).isEqualTo(before.term());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatIsCutOffSaysSoOnTimeThoughItsSyncsWereSlow(boolean leads) {
        Scene scene = new Scene(3, "SELECT id FROM s");
        scene.fleet.hosts().forEach(host -> host.machine().disk().setLatencyMicros(1_000_000, 0));
        scene.world.runFor(8_000);
        scene.fleet.hosts().forEach(host -> host.machine().disk().setLatencyMicros(100, 0));
        scene.world.runFor(2_000);
        String leader = scene.await(scene.node(0).status()).leader();
        int node = (scene.fleet.hosts().stream().map(Host::address).toList().indexOf(leader) + (leads ? 0 : 1)) % 3;
        scene.subscribe(node);
        scene.world.runFor(300);
        assertThat(scene.lines).noneMatch(ResultLine.Failed.class::isInstance);

        scene.world.network().isolate(scene.machine(node).address());
        scene.world.runFor(2_400);

        assertThat(scene.lines).last().isInstanceOf(ResultLine.Failed.class);
    }
}
