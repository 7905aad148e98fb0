package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.fleet.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The empty windows of a lost stretch are told together. Here every other window of it has a row, from a clock that is ahead. */
final class JoinedLossesTest {
    private static final int WINDOWS = 12;

    private final Desk desk = new Desk(ON_CLOCK + count("q", "TUMBLE(s, ts, INTERVAL '1 s')"));

    /** With one of the offsets, the stretch's last window is one that has a row. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void eachWindowHasItsResultOrIsInOneLostLine(int offsetMs) {
        long from = desk.now() - desk.now() % 1000 + 1000;
        desk.send(LongStream.range(0, WINDOWS / 2)
                .map(n -> from + offsetMs + 2000 * n)
                .toArray());
        for (Host host : desk.fleet.hosts()) {
            host.hold();
            host.machine().cutPower();
        }
        desk.fleet.hosts().get(0).machine().disk().wipe();
        desk.world.runFor(8000);
        desk.fleet.hosts().forEach(Host::release);
        desk.world.runFor(15_000);

        assertThat(endsToldOf(desk.follow(new Cursor("q", from))))
                .filteredOn(end -> end > from && end <= from + 1000 * WINDOWS)
                .isEqualTo(LongStream.rangeClosed(1, WINDOWS)
                        .mapToObj(n -> from + 1000 * n)
                        .toList());
    }

    private static List<Long> endsToldOf(List<ResultLine> lines) {
        List<Long> ends = new ArrayList<>();
        for (ResultLine line : lines) {
            if (line instanceof ResultLine.Window window) {
                ends.add(window.end());
            } else if (line instanceof ResultLine.Lost lost) {
                LongStream.iterate(lost.from() + 1000, end -> end <= lost.to(), end -> end + 1000)
                        .forEach(ends::add);
            }
        }
        return ends;
    }
}
