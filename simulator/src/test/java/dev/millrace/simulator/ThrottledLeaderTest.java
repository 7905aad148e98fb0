package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Ack;
import dev.millrace.simulator.fleet.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A leader that runs for only 15 ms in each 100, as under a limit on its CPU, on disks whose syncs take longer than that. */
class ThrottledLeaderTest {
    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void theOthersStillTakeRecords() {
        List<Host> hosts = scene.fleet.hosts();
        hosts.forEach(host -> host.machine().disk().setLatencyMicros(30_000, 0));
        scene.world.runFor(2000);
        String leader = scene.await(scene.node(0).status()).leader();
        int throttled = hosts.stream().map(Host::address).toList().indexOf(leader);

        List<CompletableFuture<Ack>> acks = new ArrayList<>();
        for (int period = 0; period < 60; period++) {
            acks.add(scene.ingest((throttled + 1) % 3, period, 1));
            scene.machine(throttled).pause();
            scene.world.runFor(85);
            scene.machine(throttled).resume();
            scene.world.runFor(15);
            if (period >= 15) {
                assertThat(acks.get(period - 15))
                        .as("request %d, after 1.5 s", period - 15)
                        .isCompleted();
            }
        }
    }
}
