package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.Desk.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Ack;
import dev.millrace.records.ProducerNumber;
import dev.millrace.simulator.measured.Desk.Seen;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each test is a fault that users of other engines have reported, with what should happen instead. */
final class ReportedTimeFaultsTest {
    static final long HOUR = 3_600_000;
    static final long DAY = 24 * HOUR;
    static final long HISTORY = at("2007-01-01T00:00:00Z");
    static final String ON_CLOCK =
            "CREATE STREAM s (ts TIMESTAMP, kw INT, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND);";
    static final String ON_DATA =
            "CREATE STREAM s (ts TIMESTAMP, kw INT, WATERMARK FOR ts AS ts - INTERVAL '2' SECOND);";

    static String count(String name, String window) {
        return "CREATE QUERY " + name + " AS SELECT COUNT(*) FROM " + window + " GROUP BY window_end;";
    }

    static String countPer(String length) {
        return count("q", "TUMBLE(s, ts, INTERVAL '" + length + "')");
    }

    static Seen seen(long start, long end, long count) {
        return new Seen(start, end, List.of(count));
    }

    @Test
    void aWindowClosesWithNoFurtherRecord() {
        Desk desk = new Desk(ON_CLOCK + countPer("10 s"));
        long start = desk.now() / 10_000 * 10_000;
        desk.send(desk.now());
        List<ResultLine> lines = desk.follow(new Cursor("q", 0L));

        desk.world.runFor(start + 11_900 - desk.now());
        assertThat(Desk.windowsIn(lines)).isEmpty();
        desk.world.runFor(400);
        assertThat(Desk.windowsIn(lines)).containsExactly(seen(start, start + 10_000, 1));
    }

    @Test
    void anIdleNodeOrProducerHoldsNoWindowBack() {
        Desk desk = new Desk(ON_DATA + countPer("1 s"));
        desk.send(new ProducerNumber("falls-silent", 0), "{\"ts\":" + HISTORY + "}");
        desk.send(HISTORY + 5_000);

        assertThat(desk.windows("q")).containsExactly(seen(HISTORY, HISTORY + 1_000, 1));
    }

    @Test
    void aSlowSourceIsNotTakenForAFinishedOne() {
        Desk desk = new Desk(ON_DATA + countPer("1 s"));
        desk.send(HISTORY);
        desk.world.runFor(20_000);

        assertThat(desk.windows("q")).isEmpty();
        assertThat(desk.send(HISTORY + 1, HISTORY + 3_000).late()).isZero();
        assertThat(desk.windows("q")).containsExactly(seen(HISTORY, HISTORY + 1_000, 2));
    }

    @Test
    void lateRowsAreCountedOnEveryReplyAndCanBeQueried() {
        Desk desk = new Desk(
                ON_DATA + "CREATE QUERY missed AS SELECT kw FROM s_late; CREATE QUERY every AS SELECT kw FROM s");
        desk.send(HISTORY + 10_000);
        String rows =
                "{\"ts\":%d,\"kw\":7}\n{\"ts\":%d,\"kw\":8}\n{\"kw\":9}".formatted(HISTORY + 7_999, HISTORY + 8_000);

        Ack first = desk.send(new ProducerNumber("p", 0), rows);
        desk.send(HISTORY + 60_000);
        Ack repeat = desk.send(new ProducerNumber("p", 0), rows);

        assertThat(first.late()).isEqualTo(2);
        assertThat(repeat).isEqualTo(new Ack(3, first.acceptedAt(), first.firstOffset(), true, 2));
        assertThat(desk.windows("missed")).flatMap(Seen::values).containsExactly(7L, 9L);
        assertThat(desk.windows("every")).flatMap(Seen::values).containsExactly(1L, 7L, 8L, 9L, 1L);
    }

    @Test
    void aFastClockMakesNoLiveRowLate() {
        for (String stream : List.of(ON_CLOCK, ON_DATA)) {
            Desk desk = new Desk(stream + countPer("1 s"));
            desk.send(desk.now());

            assertThat(desk.send(desk.now() + 50_000).late()).isZero();
            assertThat(desk.send(desk.now() + HOUR, desk.now() + 365 * DAY).late())
                    .isEqualTo(2);
            assertThat(desk.send(desk.now() - 1_500).late()).isZero();
        }
    }

    @Test
    void aWrongClockMakesNoReplayedRowLate() {
        Desk desk = new Desk(ON_DATA + countPer("1 h"));
        long wrong = at("2020-01-01T00:00:00Z");
        desk.send(HISTORY, wrong);
        for (long hour = 1; hour <= 120; hour++) {
            assertThat(desk.send(wrong + hour * HOUR).late()).isZero();
            assertThat(desk.send(HISTORY + hour * HOUR).late()).isZero();
        }

        assertThat(desk.windows("q")).hasSize(119).allMatch(window -> window.end() < wrong);
    }

    @Test
    void aClockThatIsHoursFastSpoilsNoReplayAndBlindsNoAlarm() {
        Desk desk = new Desk(ON_DATA + countPer("1 h") + "CREATE ALARM high ON s RAISE WHEN kw > 1");
        for (long quarter = 0; quarter < 10; quarter++) {
            long stamp = HISTORY + quarter * HOUR / 4;
            LongStream wrong = LongStream.of(stamp + 20 * HOUR).limit(quarter == 4 ? 1 : 0);
            assertThat(desk.send(LongStream.concat(
                                            LongStream.generate(() -> stamp).limit(100), wrong)
                                    .toArray())
                            .late())
                    .isZero();
        }
        desk.send(null, "{\"ts\":" + (HISTORY + 9 * HOUR / 4) + ",\"kw\":2}");

        assertThat(desk.windows("q"))
                .containsExactly(seen(HISTORY, HISTORY + HOUR, 400), seen(HISTORY + HOUR, HISTORY + 2 * HOUR, 400));
        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("high", 0L))))
                .hasSize(1);
    }

    @Test
    void aRowCountsInAllItsHopsOrInNone() {
        Desk desk = new Desk(ON_DATA + count("q", "HOP(s, ts, INTERVAL '5 s', INTERVAL '15 s')"));
        desk.send(HISTORY + 7_000);

        // Its first window has closed, and its other two have not.
        assertThat(desk.send(HISTORY + 4_000).late()).isEqualTo(1);
        desk.send(HISTORY + 60_000);

        assertThat(desk.windows("q"))
                .containsExactly(
                        seen(HISTORY - 5_000, HISTORY + 10_000, 1),
                        seen(HISTORY, HISTORY + 15_000, 1),
                        seen(HISTORY + 5_000, HISTORY + 20_000, 1));
    }

    @Test
    void aSizeNeedNotBeAMultipleOfTheSlide() {
        long minute = 60_000;
        Desk desk = new Desk(ON_DATA + count("q", "HOP(s, ts, INTERVAL '15 min', INTERVAL '20 min')"));
        desk.send(LongStream.range(0, 46).map(index -> HISTORY + index * minute).toArray());

        assertThat(desk.windows("q"))
                .containsExactly(
                        seen(HISTORY - 5 * minute, HISTORY + 15 * minute, 15),
                        seen(HISTORY + 10 * minute, HISTORY + 30 * minute, 20));
    }

    @Test
    void daysInAZoneHave23And25Hours() {
        Desk desk = new Desk(ON_DATA + count("q", "TUMBLE(s, ts, INTERVAL '1' DAY, 'Europe/Paris')"));
        desk.send(
                LongStream.range(0, 365 * 24).map(hour -> HISTORY + hour * HOUR).toArray());

        assertThat(desk.windows("q"))
                .hasSize(364)
                .filteredOn(day -> !day.values().equals(List.of(24L)))
                .containsExactly(
                        seen(HISTORY - HOUR, HISTORY + 23 * HOUR, 23),
                        seen(at("2007-03-24T23:00:00Z"), at("2007-03-25T22:00:00Z"), 23),
                        seen(at("2007-10-27T22:00:00Z"), at("2007-10-28T23:00:00Z"), 25));
    }
}
