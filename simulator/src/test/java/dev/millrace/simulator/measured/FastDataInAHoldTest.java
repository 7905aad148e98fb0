package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two collectors on two nodes work through an hour's backlog in step, and one of the nodes pauses. */
final class FastDataInAHoldTest {
    private static final long PERIOD_MS = 1_000;
    private static final int READINGS = 300;

    private final Desk desk = new Desk(ON_DATA + count("q", "TUMBLE(s, ts, INTERVAL '10 s')"));
    private final long sentFrom = desk.now();
    private final long firstStamp = sentFrom - sentFrom % 10_000 - 3_600_000;
    private boolean hasIds = true;
    private long leastWaitMs = 1;

    @Test
    void atTwiceTheClocksPaceEveryWindowIsWholeOrMarked() {
        assertWholeOrMarked(2);
    }

    @Test
    void andAtTenTimes() {
        assertWholeOrMarked(10);
    }

    @Test
    void andWithNoIds() {
        hasIds = false;
        assertWholeOrMarked(10);
    }

    @Test
    void andIfThePausedOneNeverCatchesUp() {
        leastWaitMs = PERIOD_MS / 5;
        assertWholeOrMarked(5);
    }

    @Test
    void anEmptyWindowIsToldOfAndSoAreItsReadersAndAlarms() {
        desk.sql(count("second", "TUMBLE(s, ts, INTERVAL '10 s') WHERE kw = 1")
                + "CREATE QUERY reader AS SELECT COUNT(*) FROM TUMBLE(second, window_end, INTERVAL '10 s') GROUP BY window_end;"
                + "CREATE ALARM quiet ON s PER kw TIMED BY ts RAISE WHEN SILENT FOR 5 SECONDS");
        assertWholeOrMarked(10);

        for (String name : List.of("second", "reader")) {
            List<ResultLine> lines = desk.follow(new Cursor(name, 0L));
            LongStream.range(2, 25)
                    .map(window -> firstStamp + window * 10_000)
                    .forEach(at -> assertThat(lines)
                            .as("%s at %d", name, at - firstStamp)
                            .anyMatch(line -> line instanceof ResultLine.Lost lost
                                    ? lost.from() <= at && at < lost.to()
                                    : line instanceof ResultLine.Window window && window.start() == at));
        }
        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("quiet", 0L))))
                .first()
                .matches(ResultLine.Window::gap);
    }

    @Test
    void aLoneCollectorGetsNoMark() {
        send(0, 0, 10);
        pauseSecondNode();

        assertThat(desk.follow(new Cursor("q", 0L)))
                .noneMatch(line ->
                        line instanceof ResultLine.Lost || (line instanceof ResultLine.Window window && window.gap()));
    }

    @Test
    void liveUploadsOfHalfAMinuteAreNotFastData() {
        desk.world.runFor(1_000 - desk.now() % 1_000);
        for (int upload = 0; upload < 4; upload++) {
            if (upload == 3) {
                desk.fleet.hosts().forEach(host -> host.machine().pause());
            }
            desk.world.runFor(1_000);
            desk.fleet.hosts().forEach(host -> host.machine().resume());
            desk.world.runFor(1_000);
            long now = desk.now();
            for (String gateway : List.of("one", "other")) {
                desk.send(
                        new ProducerNumber(gateway, upload),
                        LongStream.range(-30, 0)
                                .mapToObj(second -> "{\"ts\":" + (now + second * 1_000) + "}\n")
                                .collect(Collectors.joining()));
            }
            desk.world.runFor(now + 28_000 - desk.now());
        }

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L))))
                .hasSizeGreaterThan(8)
                .noneMatch(ResultLine.Window::gap);
    }

    private void assertWholeOrMarked(int pace) {
        send(0, 0, pace);
        send(1, 0, pace);
        pauseSecondNode();

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L))))
                .hasSizeGreaterThan(5)
                .filteredOn(window -> !window.gap() && Desk.valuesOf(window).get(0) != 20)
                .extracting(window -> window.end() - firstStamp)
                .isEmpty();
    }

    private void pauseSecondNode() {
        desk.world.runFor(5_000);
        desk.fleet.hosts().get(1).machine().pause();
        desk.world.runFor(6_000);
        desk.fleet.hosts().get(1).machine().resume();
        desk.world.runFor(30_000);
    }

    private void send(int node, int number, int pace) {
        if (number == READINGS) {
            return;
        }
        Bytes rows = Bytes.of(("{\"kw\":" + node + ",\"ts\":" + (firstStamp + number * PERIOD_MS) + "}")
                .getBytes(StandardCharsets.UTF_8));
        desk.world.after(
                Math.max(leastWaitMs, sentFrom + number * PERIOD_MS / pace - desk.now()),
                () -> desk.fleet.call(
                        "ingest",
                        desk.fleet.hosts().get(node),
                        api -> api.ingest(
                                "s", RecordFormat.NDJSON, rows, hasIds ? new ProducerNumber("c" + node, number) : null),
                        ack -> send(node, number + 1, pace),
                        error -> desk.world.after(100, () -> send(node, number, pace))));
    }
}
