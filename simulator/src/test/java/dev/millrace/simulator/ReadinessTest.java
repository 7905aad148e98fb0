package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadinessTest {
    @Test
    void aReplicaThatSavesItsCheckpointLastStaysReady() {
        Scene scene = new Scene(
                3, "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end");
        scene.machine(2).disk().setLatencyMicros(1000, 5000);
        for (int step = 0; step < 500; step++) {
            scene.world.runFor(50);
            assertThat(scene.await(scene.node(2).isReady()))
                    .as("at %d ms", scene.world.nowMs())
                    .isTrue();
        }
    }
}
