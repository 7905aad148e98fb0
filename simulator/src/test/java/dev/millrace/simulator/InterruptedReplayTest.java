package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.Machine;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every node keeps dying before it has replayed a dropped query, which is therefore taken for the cause and given up. */
class InterruptedReplayTest {
    private static final String COUNT =
            "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end";

    @ParameterizedTest
    @CsvSource({"1, 3, true", "3, 3, false", "3, 7, true"})
    void whatWasDeliveredStaysReadable(int nodes, int crashes, boolean hasWindows) {
        Scene scene = new Scene(nodes, COUNT);
        scene.sql(0, "CREATE QUERY p AS " + (hasWindows ? COUNT : "SELECT id FROM s"));
        scene.subscribe(0, "p");
        scene.world.runFor(2000);
        for (int id = 1; id <= 3; id++) {
            scene.await(scene.ingest(0, LongStream.range(0, id)));
            scene.world.runFor(1100);
        }
        scene.sql(0, "DROP QUERY p");
        List<String> delivered = windows(scene);
        assertThat(delivered).hasSize(3);

        forEachMachine(scene, machine -> machine.setCpuTaskMicros(60_000_000));
        for (int crash = 0; crash < crashes; crash++) {
            forEachMachine(scene, Machine::cutPower);
            scene.world.runFor(3000);
        }
        forEachMachine(scene, machine -> machine.setCpuTaskMicros(0));
        forEachMachine(scene, Machine::cutPower);
        scene.world.runFor(30_000);
        scene.awaitReady();

        scene.lines.clear();
        scene.subscribe(nodes - 1, "p");
        scene.world.runFor(2000);
        assertThat(windows(scene)).isEqualTo(delivered);
        assertThat(scene.lines)
                .anyMatch(line -> line instanceof ResultLine.Stopped || line instanceof ResultLine.Ended);
    }

    private static List<String> windows(Scene scene) {
        return scene.windows()
                .map(window -> window.end() + " " + window.rows().checksum())
                .toList();
    }

    private static void forEachMachine(Scene scene, Consumer<Machine> action) {
        scene.fleet.hosts().stream().map(Host::machine).forEach(action);
    }
}
