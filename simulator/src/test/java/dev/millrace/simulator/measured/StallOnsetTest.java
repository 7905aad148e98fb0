package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** Windows on {@code accepted_at} that close before a stall is old enough to be called one. */
final class StallOnsetTest {
    @KnownBug("W2")
    @Test
    void aWindowThatClosesAsANodeStallsIsMarked() {
        Desk desk = new Desk(ON_CLOCK + count("q", "TUMBLE(s, accepted_at, INTERVAL '200 ms')"));
        String leader = desk.status().leader();
        Host entry = desk.fleet.hosts().stream()
                .filter(host -> !host.address().equals(leader))
                .findFirst()
                .orElseThrow();
        desk.world.every(10, () -> desk.sendThrough(entry));
        desk.world.runFor(1_900 - desk.now() % 1_000);
        long pausedAt = desk.now();
        entry.machine().pause();
        desk.world.runFor(2_000);
        entry.machine().resume();
        desk.world.runFor(1_000);

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", pausedAt))))
                .first()
                .matches(ResultLine.Window::gap);
    }
}
