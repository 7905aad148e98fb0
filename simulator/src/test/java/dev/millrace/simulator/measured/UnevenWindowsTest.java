package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.DAY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HOUR;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new query has missed rows, in windows that are shorter than their nominal size. */
final class UnevenWindowsTest {
    /** A day of 23 hours in Sydney, just before a month of 30 days. */
    private static final long RESUMED = Desk.at("2006-10-29T00:00:00Z");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CUMULATE(s, ts, INTERVAL '10' MINUTE, INTERVAL '1' HOUR)",
                "TUMBLE(s, ts, INTERVAL '1' MONTH)",
                "TUMBLE(s, ts, INTERVAL '1' DAY, 'Australia/Sydney')"
            })
    void theyAreMarkedAsAnyOthers(String window) {
        long resumed = window.contains("MONTH") ? RESUMED + 4 * DAY : RESUMED;
        Desk desk = new Desk(ON_DATA);
        desk.send(steps(resumed - 40 * DAY, 200, 30_000));
        desk.send(steps(resumed, 10, 30_000));
        desk.sql(count("q", window));
        desk.send(steps(resumed + 300_000, 200, 30_000));
        desk.send(steps(resumed + 2 * HOUR, 40 * 24, HOUR));

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", resumed))))
                .filteredOn(line -> line.start() <= resumed)
                .isNotEmpty()
                .allMatch(ResultLine.Window::gap);
    }

    private static long[] steps(long from, int rows, long stepMs) {
        return LongStream.range(0, rows).map(row -> from + row * stepMs).toArray();
    }
}
