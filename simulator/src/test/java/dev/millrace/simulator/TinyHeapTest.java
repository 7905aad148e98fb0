package dev.millrace.simulator;

import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.check.Accounted;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The account is checked with no allowance, on a heap whose share for folds is smaller than a block of rows. */
class TinyHeapTest {
    private final Scene scene =
            new Scene(Shape.ofNodes(1).withHeap(1500 << 10).withShardBudget(1), "SELECT id FROM s WHERE id < 0");

    TinyHeapTest() {
        var unused = new Accounted(scene.fleet, Set.of());
        scene.machine(0).setBackgroundWaitMicros(10_000);
    }

    @KnownBug(value = "K29", shows = "bytes of FOLDS")
    @Test
    void foldsKeepToTheirShare() {
        scene.sql(
                0,
                "CREATE STREAM wide (k INT" + each(20, n -> ", c" + n + " INT")
                        + "); CREATE QUERY p AS SELECT k, COUNT(*)"
                        + " FROM TUMBLE(wide, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end, k");
        Bytes body = Bytes.of(("k\n" + each(20, k -> k + "\n")).getBytes(StandardCharsets.UTF_8));

        for (int request = 0; request < 100; request++) {
            scene.await(scene.node(0).ingest("wide", RecordFormat.CSV, body, null));
            scene.world.runFor(100);
        }
    }

    private static String each(int count, IntFunction<String> text) {
        return IntStream.range(0, count).mapToObj(text).collect(Collectors.joining());
    }
}
