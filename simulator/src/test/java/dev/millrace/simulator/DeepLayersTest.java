package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Limits;
import org.junit.jupiter.api.Test;

/** The delay through as many queries over queries as are allowed. */
final class DeepLayersTest {
    @Test
    void eachLayerTakesOneTick() {
        assertThat(delayMs(2)).isLessThan(11L * Limits.LAYERS);
    }

    /** Nodes of one core would otherwise tick every 25 ms. */
    @Test
    void theTopLayerIsPrompt() {
        assertThat(delayMs(1)).isLessThan(300);
    }

    private static long delayMs(int cores) {
        Scene scene = new Scene(
                3, "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end");
        if (cores > 1) {
            scene.fleet.hosts().forEach(host -> host.machine().setCpuCount(cores));
            scene.fleet.hosts().forEach(host -> host.machine().kill());
            scene.world.runFor(5000);
            scene.awaitReady();
        }
        String top = "q";
        for (int layer = 1; layer < Limits.LAYERS; layer++) {
            scene.sql(0, "CREATE QUERY q%d AS SELECT SUM(n) AS n FROM %s GROUP BY window_end".formatted(layer, top));
            top = "q" + layer;
        }
        scene.world.runFor(3000);
        scene.subscribe(1, top);

        long windowEnd = scene.await(scene.ingest(0, 1, 1)).acceptedAt() / 1000 * 1000 + 1000;
        assertThat(scene.world.runUntil(() -> !scene.results().isEmpty(), 5000)).isTrue();

        return scene.world.wallMs() - windowEnd;
    }
}
