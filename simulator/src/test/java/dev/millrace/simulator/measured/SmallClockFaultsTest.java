package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.countPer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** Clock faults that are too small, or too widely shared, to look like one. */
final class SmallClockFaultsTest {
    @KnownBug("W13")
    @Test
    void rowsThatAreLateSinceAllNodesStartedWithFastClocksAreToldOf() {
        Desk desk = new Desk(ON_CLOCK + countPer("1 s"));
        for (Host host : desk.fleet.hosts()) {
            host.machine().setClockErrorMs(10_000);
            host.machine().kill();
        }
        desk.world.runFor(45_000);
        long stamp = desk.now();
        desk.send(stamp);
        desk.world.runFor(4_000);

        assertThat(desk.follow(new Cursor("q", stamp)))
                .anyMatch(line -> line instanceof ResultLine.Window || line instanceof ResultLine.Lost);
    }

    @KnownBug("W13")
    @Test
    void aStepOfUnder100MsMarksTheWindowThatItStretches() {
        Desk desk = new Desk(ON_CLOCK + count("q", "TUMBLE(s, accepted_at, INTERVAL '200 ms')"));
        desk.world.every(10, () -> desk.sendThrough(desk.fleet.hosts().get(0)));
        desk.world.runFor(2_000);
        long steppedAt = desk.now();
        desk.fleet.hosts().forEach(host -> host.machine().setClockErrorMs(-90));
        desk.world.runFor(2_000);

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", steppedAt - 500))))
                .isNotEmpty()
                .allMatch(window -> window.gap() || Desk.valuesOf(window).get(0) <= 25);
    }
}
