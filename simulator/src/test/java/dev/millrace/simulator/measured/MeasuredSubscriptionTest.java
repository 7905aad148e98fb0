package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.DAY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.countPer;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.seen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class MeasuredSubscriptionTest {
    @Test
    void aReplayHoldsProgressBackButStillShowsThatResultsGetThrough() {
        Desk desk = new Desk(ON_DATA + countPer("1 s") + "CREATE QUERY alert AS SELECT kw FROM s");
        desk.send(HISTORY, HISTORY + 10_000);
        desk.world.runFor(200);
        long subscribedAt = desk.now();

        List<ResultLine> lines = desk.follow(new Cursor("q", null), new Cursor("alert", null));
        desk.world.runFor(3_000);

        List<ResultLine.Progress> beats = Desk.only(ResultLine.Progress.class, lines);
        assertThat(lines).hasSameSizeAs(beats);
        assertThat(beats).allMatch(beat -> beat.time() == HISTORY + 8_000);
        assertThat(beats.get(beats.size() - 1).logTime()).isGreaterThan(desk.now() - 300);
        assertThat(beats.get(0).ahead()).singleElement().satisfies(cursor -> {
            assertThat(cursor.name()).isEqualTo("alert");
            assertThat(cursor.after()).isBetween(subscribedAt - 100, subscribedAt + 200);
        });
    }

    @Test
    void aCursorResumesAmongWindowsThatClosedTogether() {
        Desk desk = new Desk(ON_DATA + countPer("1 s"));
        desk.send(HISTORY, HISTORY + 1_000, HISTORY + 2_000, HISTORY + 10_000);
        desk.world.runFor(25_000);

        assertThat(Desk.windowsIn(desk.follow(new Cursor("q", HISTORY + 2_000))))
                .containsExactly(seen(HISTORY + 2_000, HISTORY + 3_000, 1));
    }

    @Test
    void retentionCountsFromWhenAWindowClosedAndA410MeansThatOneWasMissed() {
        Desk desk = new Desk(ON_DATA + countPer("1 s").replace(";", " WITH (retention = '2 s');"));
        desk.send(HISTORY, HISTORY + 1_000, HISTORY + 10_000);
        assertThat(desk.windows("q")).hasSize(2);
        desk.world.runFor(90_000);
        desk.send(HISTORY + 20_000);

        assertThat(Desk.windowsIn(desk.follow(new Cursor("q", HISTORY + 2_000))))
                .containsExactly(seen(HISTORY + 10_000, HISTORY + 11_000, 1));
        assertThatThrownBy(() -> desk.follow(new Cursor("q", HISTORY + 1_000))).hasMessageContaining("were deleted");
    }

    @Test
    void aQueryIsPartialOnlyWhereItMissedRows() {
        Desk desk = new Desk(ON_DATA + count("early", "TUMBLE(s, ts, INTERVAL '10 s')"));
        desk.send(HISTORY + 1_000);
        desk.sql(countPer("10 s"));
        desk.send(HISTORY + 2_000, HISTORY + 12_000, HISTORY + 30_000);

        List<ResultLine> lines = desk.follow(new Cursor("q", 0L), new Cursor("early", 0L));

        assertThat(Desk.only(ResultLine.Window.class, lines))
                .map(window -> window.query().name().written() + Desk.valuesOf(window) + window.isPartial())
                .containsExactlyInAnyOrder("early[2]false", "early[1]false", "q[1]true", "q[1]false");
    }

    @Test
    void aDroppedQueryGivesWhatTheWatermarkHadPassed() {
        Desk desk = new Desk(ON_DATA + countPer("1 s"));
        desk.send(HISTORY, HISTORY + 5_000);
        desk.sql("DROP QUERY q");
        desk.send(HISTORY + 60_000);

        List<ResultLine> lines = desk.follow(new Cursor("q", 0L));

        assertThat(Desk.windowsIn(lines)).containsExactly(seen(HISTORY, HISTORY + 1_000, 1));
        assertThat(Desk.only(ResultLine.Ended.class, lines)).hasSize(1);
    }

    @Test
    void aNameKeepsItsWindowsInOrderWhenItsClockChanges() {
        String onArrival = count("q", "TUMBLE(s, accepted_at, INTERVAL '1 s')");
        Desk desk = new Desk(ON_CLOCK + onArrival + ON_DATA.replace(" s ", " old "));
        desk.send(desk.now());
        desk.world.runFor(1_100);
        desk.sql("DROP QUERY q");

        assertThatThrownBy(() -> desk.sql(count("q", "TUMBLE(old, ts, INTERVAL '1 s')")))
                .hasMessageContaining("another name");
        desk.sql(countPer("1 s"));
        desk.send(desk.now() - 1_500, desk.now() + 1_000);
        desk.world.runFor(5_000);

        assertThat(desk.windows("q")).map(Desk.Seen::end).hasSize(2).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void aHoleInTheHistoryIsBelievedOnceEnoughRowsFollowIt() {
        Desk desk = new Desk(ON_DATA + countPer("1 d"));
        desk.send(HISTORY);
        long resumed = HISTORY + 30 * DAY;
        desk.send(LongStream.range(0, 99).map(row -> resumed + row * 1_000).toArray());
        assertThat(desk.windows("q")).isEmpty();

        desk.send(resumed + DAY + 2_000);

        assertThat(desk.windows("q"))
                .containsExactly(seen(HISTORY, HISTORY + DAY, 1), seen(resumed, resumed + DAY, 99));
    }

    @Test
    void aReplacementTakesOverWithNoGapOrOverlap() {
        Desk desk = new Desk(ON_DATA + countPer("1 s"));
        desk.send(HISTORY, HISTORY + 1_500);
        desk.sql(countPer("1 s").replace("CREATE", "CREATE OR REPLACE").replace("COUNT(*)", "10 * COUNT(*)"));
        for (long ts = HISTORY + 1_600; ts < HISTORY + 7_000; ts += 1_000) {
            desk.send(ts);
        }

        assertThat(desk.windows("q")).flatMap(Desk.Seen::values).containsExactly(1L, 2L, 10L, 10L);
        assertThat(Desk.windowsIn(desk.follow(new Cursor("q", HISTORY + 1_000))))
                .hasSize(3);
    }

    @Test
    void anAlarmRaisesOnAPartialWindowThatMakesItSureAndIsResumedFromWhatIsRaised() {
        Desk desk = new Desk(ON_DATA);
        desk.send(HISTORY);
        desk.sql("CREATE ALARM a ON TUMBLE(s, ts, INTERVAL '1 s') RAISE WHEN COUNT(*) > 1");
        desk.send(HISTORY + 1, HISTORY + 2, HISTORY + 1_000, HISTORY + 1_001, HISTORY + 4_000);
        desk.world.runFor(300);

        List<ResultLine> lines = desk.follow(new Cursor("a", null, true));
        desk.send(HISTORY + 10_000);
        desk.world.runFor(300);

        assertThat(Desk.only(ResultLine.Raised.class, lines))
                .map(ResultLine.Raised::asOf)
                .containsExactly(HISTORY + 2_000);
        assertThat(Desk.only(ResultLine.Window.class, lines))
                .map(ResultLine.Window::end)
                .as("the first empty window clears it")
                .containsExactly(HISTORY + 3_000);
        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("a", 0L))))
                .map(ResultLine.Window::end)
                .containsExactly(HISTORY + 1_000, HISTORY + 3_000);
    }

    @Test
    void anOffsetMovesWindowsOnArrivalToo() {
        Desk desk = new Desk(ON_CLOCK + count("q", "TUMBLE(s, accepted_at, INTERVAL '1 s', INTERVAL '-300 ms')"));
        long acceptedAt = desk.send(0).acceptedAt();
        desk.world.runFor(1_000);

        long start = (acceptedAt - 700) / 1_000 * 1_000 + 700;
        assertThat(desk.windows("q")).containsExactly(seen(start, start + 1_000, 1));
    }
}
