package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

final class GapTest {
    /** So long after an outage, the rows that it held up may still be landing. */
    private static final long RETRIES_MS = 2_500;

    private final Scene scene = new Scene(
            3, "SELECT COUNT(*) FROM HOP(s, accepted_at, INTERVAL '1 s', INTERVAL '3 s') GROUP BY window_end");

    @Test
    void marksTheWindowsThatAnOutageTouchesAndNoOthers() {
        sendFor(5_000);
        long stoppedAt = scene.world.wallMs();
        scene.world.machines().forEach(Machine::pause);
        scene.world.runFor(4_000);
        scene.world.machines().forEach(Machine::resume);
        long resumedAt = scene.world.wallMs();
        scene.world.runFor(1_500);
        sendFor(10_000);
        scene.subscribe(1);
        scene.world.runFor(1_000);

        assertThat(scene.windows())
                .filteredOn(window -> window.end() > stoppedAt && window.start() < resumedAt + RETRIES_MS)
                .hasSizeGreaterThan(2)
                .allMatch(ResultLine.Window::gap);
        assertThat(scene.windows())
                .filteredOn(window -> window.end() < stoppedAt - 100 || window.start() > resumedAt + RETRIES_MS + 1_500)
                .hasSizeGreaterThan(6)
                .noneMatch(ResultLine.Window::gap);
        assertThat(scene.results()).allMatch(count -> count > 0);
    }

    /** No record can be saved meanwhile, though the leader runs on and its ticks may yet be committed. */
    @Test
    void marksFromTheStartOfAnOutageThatSparesTheLeader() {
        scene.sql(
                0,
                "CREATE QUERY fine AS SELECT COUNT(*) FROM HOP(s, accepted_at, INTERVAL '100 ms', INTERVAL '3 s')"
                        + " GROUP BY window_end");
        sendFor(5_000);
        String leader = scene.await(scene.node(0).status()).leader();
        List<Machine> followers = scene.world.machines().stream()
                .filter(machine -> !machine.address().equals(leader))
                .toList();
        long stoppedAt = scene.world.wallMs();
        followers.forEach(Machine::pause);
        scene.world.runFor(4_000);
        followers.forEach(Machine::resume);
        scene.world.runFor(3_000);
        scene.subscribe(1, "fine");
        scene.world.runFor(1_000);

        assertThat(scene.windows())
                .filteredOn(window -> window.end() > stoppedAt + 300)
                .hasSizeGreaterThan(20)
                .allMatch(ResultLine.Window::gap);
    }

    private void sendFor(long durationMs) {
        for (long until = scene.world.wallMs() + durationMs; scene.world.wallMs() < until; ) {
            scene.await(scene.ingest(0, 1, 1));
            scene.world.runFor(100);
        }
    }
}
