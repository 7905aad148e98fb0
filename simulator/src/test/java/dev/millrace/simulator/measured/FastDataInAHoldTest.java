package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** Two collectors on two nodes work through an hour's backlog in step, and one of the nodes pauses. */
final class FastDataInAHoldTest {
    private static final long PERIOD_MS = 1_000;
    private static final int READINGS = 300;

    private final Desk desk = new Desk(ON_DATA + count("q", "TUMBLE(s, ts, INTERVAL '10 s')"));
    private final long sentFrom = desk.now();
    private final long firstStamp = sentFrom - sentFrom % 10_000 - 3_600_000;

    @Test
    void atTwiceTheClocksPaceEveryWindowIsWholeOrMarked() {
        assertWholeOrMarked(2);
    }

    @KnownBug("W22")
    @Test
    void andAtTenTimes() {
        assertWholeOrMarked(10);
    }

    private void assertWholeOrMarked(int pace) {
        send(0, 0, pace);
        send(1, 0, pace);
        desk.world.runFor(5_000);
        desk.fleet.hosts().get(1).machine().pause();
        desk.world.runFor(6_000);
        desk.fleet.hosts().get(1).machine().resume();
        desk.world.runFor(30_000);

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L))))
                .hasSizeGreaterThan(5)
                .filteredOn(window -> !window.gap() && Desk.valuesOf(window).get(0) != 20)
                .extracting(window -> window.end() - firstStamp)
                .isEmpty();
    }

    private void send(int node, int number, int pace) {
        if (number == READINGS) {
            return;
        }
        Bytes rows = Bytes.of(("{\"ts\":" + (firstStamp + number * PERIOD_MS) + "}").getBytes(StandardCharsets.UTF_8));
        desk.world.after(
                Math.max(1, sentFrom + number * PERIOD_MS / pace - desk.now()),
                () -> desk.fleet.call(
                        "ingest",
                        desk.fleet.hosts().get(node),
                        api -> api.ingest("s", RecordFormat.NDJSON, rows, new ProducerNumber("c" + node, number)),
                        ack -> send(node, number + 1, pace),
                        error -> desk.world.after(100, () -> send(node, number, pace))));
    }
}
