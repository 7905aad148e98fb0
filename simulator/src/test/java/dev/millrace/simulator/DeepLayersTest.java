package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Limits;
import dev.millrace.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** The delay through as many queries over queries as are allowed. */
final class DeepLayersTest {
    @KnownBug("D3")
    @Test
    void theTopLayerIsPrompt() {
        Scene scene = new Scene(
                3, "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end");
        String top = "q";
        for (int layer = 1; layer < Limits.LAYERS; layer++) {
            scene.sql(0, "CREATE QUERY q%d AS SELECT SUM(n) AS n FROM %s GROUP BY window_end".formatted(layer, top));
            top = "q" + layer;
        }
        scene.world.runFor(3000);
        scene.subscribe(1, top);

        long windowEnd = scene.await(scene.ingest(0, 1, 1)).acceptedAt() / 1000 * 1000 + 1000;
        assertThat(scene.world.runUntil(() -> !scene.results().isEmpty(), 5000)).isTrue();

        assertThat(scene.world.wallMs() - windowEnd).isLessThan(300);
    }
}
