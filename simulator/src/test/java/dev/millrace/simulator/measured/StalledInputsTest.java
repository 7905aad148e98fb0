package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a stall does to the results that other queries and alarms read. */
final class StalledInputsTest {
    private static final String STREAM = "CREATE STREAM s (kw BIGINT);";
    private static final String SECONDS =
            "CREATE QUERY seconds AS SELECT SUM(kw) AS kw FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end;";
    private static final long MINUTE = 60_000;

    enum Fault {
        NONE,
        ONE_NODE_PAUSES,
        CLOCKS_STEP
    }

    private Desk desk;
    private Host entry;

    /** Each second sums to 50 in the event, and to 5 outside it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "seconds RAISE WHEN kw > 40",
                "seconds RAISE WHEN kw BETWEEN 40 AND 60",
                "TUMBLE(seconds, window_end, INTERVAL '1' SECOND) RAISE WHEN AVG(kw) > 40",
                "(SELECT kw FROM seconds) RAISE WHEN kw > 40"
            })
    void aStallInTheMiddleOfAnEventLeavesItsHoldStanding(String rule) {
        begin(STREAM + SECONDS + "CREATE ALARM a ON " + rule + " FOR 10 SECONDS");
        // A reading that is sent just at a window's end may be stamped on either side of it.
        desk.world.runFor(5);
        sendEvent(time -> time < 18_000);
        desk.world.runFor(7_500);
        pauseEntry(2_800);
        desk.world.runFor(12_000);

        assertThat(Desk.only(ResultLine.Window.class, lines("a"))).first().matches(ResultLine.Window::gap);
    }

    /** The event is the one second in the middle of the pause, and its readings land among those of the others. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            TUMBLE(s, accepted_at, INTERVAL '1' SECOND) RAISE WHEN AVG(kw) > 7
            means RAISE WHEN kw > 7
            (SELECT kw FROM (SELECT kw FROM means WHERE kw > 7)) RAISE WHEN kw > 7 CLEAR WHEN FALSE
            TUMBLE(readings, window_end, INTERVAL '1' SECOND) RAISE WHEN AVG(kw) > 7
            """)
    void aShortEventInAStallIsRaisedOrToldAsALoss(String rule) {
        begin(STREAM + "CREATE QUERY readings AS SELECT kw FROM s; CREATE QUERY means AS SELECT AVG(kw) AS kw"
                + " FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end; CREATE ALARM a ON " + rule);
        long event = desk.now() + 6_000;
        sendEvent(time -> time >= 6_000 && time < 7_000);
        desk.world.runFor(5_000);
        assertThat(lines("a")).allMatch(ResultLine.Progress.class::isInstance);
        desk.world.runFor(event - 900 - desk.now());
        pauseEntry(2_800);
        desk.world.runFor(12_000);

        List<ResultLine> lines = lines("a");
        assertThat(Desk.only(ResultLine.Window.class, lines)).isEmpty();
        assertThat(Desk.only(ResultLine.Lost.class, lines))
                .anyMatch(lost -> lost.from() <= event && event < lost.to())
                .allMatch(lost -> lost.from() >= event - 1_000 && lost.to() <= event + 7_000);
    }

    @Test
    void aHoldThatAStallHasTouchedIsToldOfWhenItBreaks() {
        begin(STREAM + SECONDS + "CREATE ALARM a ON seconds RAISE WHEN kw > 40 FOR 10 SECONDS");
        sendEvent(time -> time < 11_000);
        desk.world.runFor(7_500);
        pauseEntry(2_800);
        desk.world.runFor(12_000);

        List<Long> marked = Desk.only(ResultLine.Window.class, lines("seconds")).stream()
                .filter(ResultLine.Window::gap)
                .map(ResultLine.Window::end)
                .toList();
        long broken = marked.get(marked.size() - 1) + 1_000;
        assertThat(Desk.only(ResultLine.Lost.class, lines("a")))
                .allMatch(lost -> lost.to() - lost.from() == 1_000)
                .extracting(ResultLine.Lost::to)
                .containsExactlyElementsOf(LongStream.rangeClosed(marked.get(0) / 1_000, broken / 1_000)
                        .mapToObj(second -> 1_000 * second)
                        .toList());
    }

    @Test
    void aWindowThatHavingFiltersOutInAStallIsTold() {
        begin(STREAM + "CREATE QUERY high AS SELECT AVG(kw) FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND)"
                + " GROUP BY window_end HAVING AVG(kw) > 7");
        long event = desk.now() + 6_000;
        sendEvent(time -> time >= 6_000 && time < 7_000);
        desk.world.runFor(5_100);
        pauseEntry(2_800);
        desk.world.runFor(12_000);

        assertThat(desk.notices("high"))
                .singleElement()
                .matches(notice -> notice.cause() == Notice.Cause.DELAYED && notice.covers(event));
    }

    @Test
    void anAlertThatReadsTheSameRowsAsAnAlarmOnWindowsHasNoLoss() {
        begin(STREAM
                + "CREATE QUERY readings AS SELECT kw FROM s; CREATE QUERY high AS SELECT kw FROM readings WHERE kw > 7;"
                + "CREATE ALARM a ON TUMBLE(readings, window_end, INTERVAL '1' SECOND) RAISE WHEN AVG(kw) > 7");
        sendEvent(time -> false);
        desk.world.runFor(5_000);
        pauseEntry(1_500);
        desk.world.runFor(8_000);

        assertThat(Desk.only(ResultLine.Lost.class, lines("high")).size()).isZero();
    }

    @Test
    void aHoldThatBreaksInAHealthyClusterGivesNoLine() {
        begin(STREAM + SECONDS + "CREATE ALARM a ON seconds RAISE WHEN kw > 40 FOR 10 SECONDS");
        sendEvent(time -> time < 8_000);
        desk.world.runFor(15_000);

        assertThat(lines("a")).allMatch(ResultLine.Progress.class::isInstance);
    }

    @ParameterizedTest
    @CsvSource({
        "NONE, 's, accepted_at'",
        "ONE_NODE_PAUSES, 's, accepted_at'",
        "CLOCKS_STEP, 's, accepted_at'",
        "NONE, 'seconds, window_end'",
        "ONE_NODE_PAUSES, 'seconds, window_end'"
    })
    void aNewReaderKnowsOfAnEarlierStallInAnInputsOpenWindow(Fault fault, String source) {
        begin(STREAM + SECONDS + "CREATE QUERY rare AS SELECT COUNT(*) AS n FROM TUMBLE(" + source
                + ", INTERVAL '1' MINUTE) WHERE kw > 100 GROUP BY window_end;");
        long start = (desk.now() / MINUTE + 7) * MINUTE;
        // A step is adopted after 5 minutes.
        desk.world.runFor(start + 2_000 - 5 * MINUTE - desk.now());
        if (fault == Fault.CLOCKS_STEP) {
            desk.fleet.hosts().forEach(host -> host.machine().setClockErrorMs(500));
        }
        desk.world.runFor(5 * MINUTE);
        if (fault == Fault.ONE_NODE_PAUSES) {
            desk.sendThrough(entry);
            desk.world.runFor(1_000);
            pauseEntry(2_000);
        }
        desk.world.runFor(10_000);
        desk.sql("CREATE QUERY reader AS SELECT SUM(n) FROM TUMBLE(rare, window_end, INTERVAL '2' MINUTE,"
                + " INTERVAL '%d' MINUTE) GROUP BY window_end".formatted(start / MINUTE % 2));
        desk.world.runFor(MINUTE);
        desk.send(null, "{\"kw\":200}");
        desk.world.runFor(MINUTE);

        assertThat(Desk.only(ResultLine.Window.class, lines("reader")))
                .singleElement()
                .matches(window -> !window.isPartial())
                .matches(window -> window.gap() == (fault != Fault.NONE));
    }

    /** It ends as a second begins. */
    private void begin(String statements) {
        desk = new Desk(statements);
        String leader = desk.status().leader();
        entry = desk.fleet.hosts().get(desk.fleet.hosts().get(1).address().equals(leader) ? 2 : 1);
        desk.world.runFor(1_000 - desk.now() % 1_000);
    }

    private void sendEvent(LongPredicate lasts) {
        long start = desk.now();
        desk.world.every(200, () -> {
            String row = "{\"kw\":" + (lasts.test(desk.now() - start) ? 10 : 1) + "}";
            Bytes body = Bytes.of(row.getBytes(StandardCharsets.UTF_8));
            desk.fleet.call(
                    "ingest", entry, node -> node.ingest("s", RecordFormat.NDJSON, body, null), ack -> {}, error -> {});
        });
    }

    private void pauseEntry(long ms) {
        entry.machine().pause();
        desk.world.runFor(ms);
        entry.machine().resume();
    }

    private List<ResultLine> lines(String name) {
        return desk.follow(new Cursor(name, 0L));
    }
}
