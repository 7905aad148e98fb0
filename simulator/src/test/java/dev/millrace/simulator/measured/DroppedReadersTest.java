package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A reader is dropped while the heavy query under it gets no time to run, and so has yet to give an acknowledged row's window. */
final class DroppedReadersTest {
    @Test
    void itsSubscribersGetThatWindowOrAnError() {
        assertThat(linesOfReader())
                .anyMatch(line -> line instanceof ResultLine.Window || line instanceof ResultLine.Stopped);
    }

    @Test
    @KnownBug(value = "A32", shows = "its last window and its end")
    void itEndsAsUsualOnceItsInputGoesOn() {
        assertThat(linesOfReader())
                .as("its last window and its end")
                .hasExactlyElementsOfTypes(ResultLine.Window.class, ResultLine.Ended.class);
    }

    private static List<ResultLine> linesOfReader() {
        Desk desk = new Desk("""
                CREATE STREAM s (ts TIMESTAMP, kw BIGINT);
                CREATE QUERY q AS SELECT kw FROM TUMBLE(s, accepted_at, INTERVAL '1 s') GROUP BY window_end, kw;
                CREATE QUERY r AS SELECT kw FROM q""");
        desk.slice("q");
        desk.world.runFor(5_000);
        desk.fleet.hosts().forEach(host -> host.machine().setBackgroundWaitMicros(20_000_000));
        desk.send(desk.now());
        desk.world.runFor(1_000);
        desk.sql("DROP QUERY r");
        desk.fleet.hosts().forEach(host -> host.machine().setBackgroundWaitMicros(0));
        desk.world.runFor(30_000);

        assertThat(desk.windows("q")).hasSize(1);
        return desk.follow(new Cursor("r", 0L)).stream()
                .filter(line -> !(line instanceof ResultLine.Progress))
                .toList();
    }
}
