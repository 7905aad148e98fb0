package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.simulator.check.Repeatable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FailedReadersTest {
    private static final String COUNT = "SELECT COUNT(*) AS n"
            + " FROM a x JOIN a y USING (window_end, g) JOIN b z USING (window_end, g) GROUP BY window_end";

    private final Scene scene = new Scene(1, "SELECT id FROM s WHERE id < 0");

    @Test
    void aReaderThatIsCreatedAsItsInputFailsIsStoppedTooByEverySequencer() {
        Repeatable.watch(scene.fleet);
        scene.sql(0, """
                CREATE QUERY a AS SELECT id / 10000 AS g, id FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end, id;
                CREATE QUERY b AS SELECT id / 10000 AS g FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) WHERE id >= 10000 GROUP BY window_end, id;
                CREATE QUERY first AS\s""" + COUNT);
        scene.world.runFor(1500);
        // The join is past its limit in this window.
        scene.await(scene.ingest(0, LongStream.range(0, 5000)));
        List<CompletableFuture<?>> created = new ArrayList<>();
        while (scene.await(scene.node(0).status()).stoppedQueries().isEmpty() && created.size() < 500) {
            created.add(scene.node(0).sql("CREATE QUERY r" + created.size() + " AS " + COUNT, null));
            scene.world.runFor(8);
        }
        created.forEach(scene::await);
        scene.world.runFor(1000);

        scene.sql(0, "CREATE OR REPLACE QUERY first AS " + COUNT);
        scene.subscribe(0, "first", scene.world.wallMs());
        scene.world.runFor(1500);
        scene.await(scene.ingest(0, 10_000, 1));
        scene.world.runFor(3000);

        assertThat(scene.results()).containsExactly(1L);
    }
}
