package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.simulator.fleet.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every subscriber gets the same {@code lost} lines: live or later, from any cursor, and whether or not the query is in slices. */
final class SameLostLinesTest {
    private static final long OUTAGE_MS = 14_000;

    /** A window, or with no rows a {@code lost} line. */
    private record Told(long from, long to, int rowCount) {}

    private final Desk desk = new Desk(ON_CLOCK);
    private long from;

    static Stream<String> windows() {
        return Stream.of(
                "TUMBLE(s, ts, INTERVAL '1 s')",
                "HOP(s, ts, INTERVAL '1 s', INTERVAL '2 s')",
                "CUMULATE(s, ts, INTERVAL '1 s', INTERVAL '2 s')");
    }

    @ParameterizedTest
    @MethodSource("windows")
    void aLiveSubscriberGetsWhatALaterOneGets(String windows) {
        create("q", windows);
        loseAnEndAfterAStall();

        List<List<ResultLine>> live = restartAndFollow("q");

        List<Told> later = toldAfter("q", from);
        for (List<ResultLine> lines : live) {
            assertThat(toldIn(lines)).isEqualTo(later);
            assertProgressHolds(lines);
        }
    }

    @ParameterizedTest
    @MethodSource("windows")
    void eachWindowIsInOneLine(String windows) {
        create("q", windows);
        loseAnEndAfterAStall();
        restartAndFollow("q");

        List<Told> told = toldAfter("q", from);

        assertThat(told).anyMatch(line -> line.rowCount == 0 && line.to - line.from > 2000);
        for (int at = 1; at < told.size(); at++) {
            long firstEnd = told.get(at - 1).to + 1000;
            assertThat(told.get(at).from).as("%s", told).isEqualTo(startOf(windows, firstEnd));
            assertThat(told.get(at).rowCount == 0 || told.get(at).to == firstEnd)
                    .as("%s", told)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @MethodSource("windows")
    void slicesTellOfALostEndAsTheWholeQueryDoes(String windows) {
        create("q", windows);
        create("whole", windows);
        desk.slice("q");
        loseAnEndAfterAStall();

        List<List<ResultLine>> live = restartAndFollow("q");

        List<Told> whole = toldAfter("whole", from);
        live.forEach(lines -> assertThat(toldIn(lines)).isEqualTo(whole));
        assertEachCursorGives(whole, OUTAGE_MS);
    }

    @ParameterizedTest
    @MethodSource("windows")
    void andOfALongStall(String windows) {
        create("q", windows);
        create("whole", windows);
        desk.slice("q");
        sendAhead();
        stall();
        desk.world.runFor(8000);

        List<Told> whole = toldAfter("whole", from);

        assertThat(whole).anyMatch(line -> line.to - line.from > 5000);
        assertEachCursorGives(whole, 20_000);
    }

    private void assertEachCursorGives(List<Told> all, long forMs) {
        for (long cursor = from; cursor < from + forMs; cursor += 500) {
            long after = cursor;
            assertThat(toldAfter("q", after))
                    .as("after %d", after)
                    .startsWith(all.stream().filter(line -> line.to > after).toArray(Told[]::new));
        }
    }

    private static void assertProgressHolds(List<ResultLine> lines) {
        long reached = 0;
        for (ResultLine line : lines) {
            if (line instanceof ResultLine.Progress progress) {
                reached = progress.time();
            } else if (line instanceof ResultLine.Lost lost) {
                assertThat(lost.to()).isGreaterThan(reached);
            }
        }
    }

    private static long startOf(String windows, long end) {
        return windows.startsWith("CUMULATE")
                ? (end - 1) / 2000 * 2000
                : end - (windows.startsWith("HOP") ? 2000 : 1000);
    }

    private void create(String name, String windows) {
        desk.sql(
                "CREATE QUERY %s AS SELECT kw, COUNT(*) FROM %s WHERE kw <> %d GROUP BY window_end, kw HAVING SUM(kw) <> 0"
                        .formatted(name, windows, 100 + name.length()));
    }

    /** No hold covers an outage that follows so long a stall, so its windows close one by one. */
    private void loseAnEndAfterAStall() {
        stall();
        sendAhead();
        desk.world.runFor(200);
        for (Host host : desk.fleet.hosts()) {
            host.hold();
            host.machine().cutPower();
        }
        desk.fleet.hosts().get(0).machine().disk().wipe();
        desk.world.runFor(OUTAGE_MS);
    }

    private void stall() {
        desk.fleet.hosts().forEach(host -> host.machine().pause());
        desk.world.runFor(23_000);
        desk.fleet.hosts().forEach(host -> host.machine().resume());
        desk.world.runFor(1000);
    }

    /** Rows from a clock that is ahead, for one slice and the other in turn. Those of 0 give no result, but make a shard stop at each window. */
    private void sendAhead() {
        from = desk.now() - desk.now() % 2000;
        String zeros = IntStream.range(1, 12).mapToObj(second -> row(second, 0)).collect(Collectors.joining());
        desk.send(null, zeros + row(1, -1) + row(5, 1) + row(11, -1));
    }

    private String row(int second, int kw) {
        return "{\"ts\":" + (from + 1000L * second) + ",\"kw\":" + kw + "}\n";
    }

    /** The nodes are slow, so that the subscribers are there while the lost stretch is computed. */
    private List<List<ResultLine>> restartAndFollow(String query) {
        List<List<ResultLine>> all = new ArrayList<>();
        for (Host host : desk.fleet.hosts()) {
            host.machine().setCpuTaskMicros(1000);
            host.release();
            List<ResultLine> lines = new ArrayList<>();
            all.add(lines);
            keepFollowing(host, query, from, lines);
        }
        desk.world.runFor(10_000);
        desk.fleet.hosts().forEach(host -> host.machine().setCpuTaskMicros(10));
        desk.world.runFor(5000);
        return all;
    }

    private void keepFollowing(Host host, String query, long after, List<ResultLine> lines) {
        Runnable again = () -> desk.world.after(20, () -> keepFollowing(host, query, cursorAfter(lines), lines));
        desk.fleet.call(
                "subscribe",
                host,
                node -> node.subscribe(List.of(new Cursor(query, after)), (more, sent) -> {
                    lines.addAll(more);
                    if (more.stream().anyMatch(ResultLine.Failed.class::isInstance)) {
                        again.run();
                    }
                    sent.run();
                }),
                Subscription::start,
                error -> again.run());
    }

    private long cursorAfter(List<ResultLine> lines) {
        return Stream.concat(
                        toldIn(lines).stream().map(Told::to),
                        Desk.only(ResultLine.Progress.class, lines).stream().map(ResultLine.Progress::time))
                .reduce(from, Math::max);
    }

    private List<Told> toldAfter(String query, long after) {
        return toldIn(desk.follow(new Cursor(query, after)));
    }

    /** Those of the first 26 s. */
    private List<Told> toldIn(List<ResultLine> lines) {
        List<Told> told = new ArrayList<>();
        for (ResultLine line : lines) {
            if (line instanceof ResultLine.Window window) {
                told.add(new Told(window.start(), window.end(), window.rowCount()));
            } else if (line instanceof ResultLine.Lost lost) {
                told.add(new Told(lost.from(), lost.to(), 0));
            }
        }
        told.removeIf(line -> line.to > from + 26_000);
        return told;
    }
}
