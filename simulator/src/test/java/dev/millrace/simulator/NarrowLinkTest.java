package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.simulator.fleet.Operator;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that returns gets its state at about the speed of its links, however slow they are. */
class NarrowLinkTest {
    private static final int QUERIES = 12;
    private static final int KEYS = 120_000;
    private static final long LINK_BYTES_PER_SECOND = 150_000;

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 0", "true, 0.01"})
    void itIsReadyWithinTwiceTheTimeThatItsBytesNeed(boolean isEmptied, double lossRate) {
        Scene scene = new Scene(3, "SELECT id FROM s WHERE id < 0");
        for (int query = 0; query < QUERIES; query++) {
            scene.sql(0, """
                    CREATE QUERY day%1$d AS SELECT id + %1$d AS k, SUM(id) AS total, MAX(id) AS high
                    FROM TUMBLE(s, accepted_at, INTERVAL '1' DAY) GROUP BY window_end, id + %1$d""".formatted(query));
        }
        for (int from = 0; from < KEYS; from += 2000) {
            scene.await(scene.ingest(0, LongStream.range(from, from + 2000)));
            scene.world.runFor(300);
        }
        scene.world.runFor(30_000);
        long needsMs = 1000 * scene.machine(0).disk().usedBytes() / (2 * LINK_BYTES_PER_SECOND);

        scene.fleet.hosts().get(2).hold();
        scene.machine(2).kill();
        if (isEmptied) {
            scene.machine(2).disk().wipe();
        }
        scene.world.runFor(45_000);
        String returning = scene.machine(2).address();
        scene.world.network().setBandwidth((from, to) -> to.equals(returning), LINK_BYTES_PER_SECOND);
        scene.world.network().setLossRate(lossRate);
        scene.fleet.hosts().get(2).release();
        CompletableFuture<Boolean> ready = new CompletableFuture<>();
        new Operator(scene.fleet).whenReady(() -> ready.complete(true));

        assertThat(needsMs).as("longer than between two checkpoints").isGreaterThan(15_000);
        assertThat(scene.world.runUntil(ready::isDone, 2 * needsMs)).isTrue();
    }
}
