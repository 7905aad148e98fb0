package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.simulator.fleet.Shape;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows enter a stream's stream of rejected rows, as they do from line protocol and the connectors. */
final class RejectedRowsToldTest {
    private static final String REJECTED =
            "CREATE STREAM %s_rejected (source VARCHAR, reason VARCHAR, content VARCHAR);";
    private static final String STREAMS = """
            CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS %s - INTERVAL '1 s') WITH (max_ahead = '1 second');
            CREATE STREAM other (kw BIGINT); CREATE QUERY apart AS SELECT kw FROM other;""" + REJECTED.formatted("S");
    private static final String COUNT =
            "CREATE QUERY q AS SELECT COUNT(*) AS n FROM TUMBLE(s, %s, INTERVAL '1 s') GROUP BY window_end;";

    @ParameterizedTest
    @CsvSource({"accepted_at, accepted_at", "accepted_at, ts", "ts, ts"})
    void theShortWindowIsMarkedAndToldThoughItsGoodRowsComeInTheNextSecond(String followed, String time) {
        Desk desk = new Desk(STREAMS.formatted(followed) + COUNT.formatted(time)
                + "CREATE QUERY above AS SELECT n FROM q WHERE n > 99");
        List<ResultLine> live = desk.follow(new Cursor("q", 0L));
        sendFor(desk, 8);
        long closedBefore = desk.now() - 1_000;
        desk.send(desk.now());
        desk.world.runFor(1_900 - desk.now() % 1_000);
        reject(desk, "s");
        desk.world.runFor(150);
        long shortAt = desk.now();
        sendFor(desk, 12);
        assertThat(Desk.noticesIn(live, "q")).singleElement().matches(told -> tellsOf(told, shortAt));
        desk.restartFromCheckpoints();

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L))))
                .anyMatch(window -> window.start() <= shortAt && shortAt < window.end() && window.gap())
                .filteredOn(window -> window.end() <= closedBefore || window.start() > shortAt + 1_000)
                .hasSizeGreaterThan(6)
                .noneMatch(ResultLine.Window::gap);
        assertThat(desk.notices("above")).anyMatch(told -> tellsOf(told, shortAt));
        assertThat(desk.notices("apart")).isEmpty();
    }

    @Test
    void aTrickleHoldsNoAlarmBackAndTakesOneStretch() {
        Desk desk = new Desk(STREAMS.formatted("accepted_at") + """
                CREATE ALARM low ON TUMBLE(s, accepted_at, INTERVAL '1 s') RAISE WHEN COUNT(*) < 5 FOR 3 SECONDS;
                CREATE ALARM sag ON s PER kw RAISE WHEN kw < 0""");
        List<ResultLine> live = desk.follow(new Cursor("sag", 0L));
        long begun = desk.now();
        for (int step = 0; step < 240; step++) {
            reject(desk, "s");
            desk.send(desk.now());
            desk.world.runFor(450);
        }

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("low", 0L))))
                .singleElement()
                .matches(raise -> raise.end() < begun + 6_000);
        assertThat(desk.raised("sag")).singleElement().matches(now -> now.keys().gap());
        assertThat(desk.view(0).sourceLosses().rejections()).hasSize(1);
        List<Notice> told = Desk.noticesIn(live, "sag");
        assertThat(told).hasSizeLessThan(40);
        for (long time = begun + 1_000; time < desk.now() - 1_000; time += 500) {
            long instant = time;
            assertThat(told).filteredOn(notice -> tellsOf(notice, instant)).hasSize(1);
        }
    }

    @Test
    void aTablesRejectedRowIsToldOnwardToTheQueriesThatJoinIt() {
        Desk desk = new Desk(STREAMS.formatted("accepted_at") + REJECTED.formatted("t") + """
                CREATE TABLE t (kw BIGINT PRIMARY KEY, v INT);
                CREATE QUERY joined AS SELECT v FROM other JOIN t USING (kw)""");
        reject(desk, "t");

        assertThat(desk.notices("joined"))
                .singleElement()
                .matches(told -> told.cause() == Notice.Cause.REJECTED && told.onward());
        assertThat(desk.notices("apart")).isEmpty();
    }

    @Test
    void raisedKeysLoseTheMarkAfterAQuarterOfAnHourUnlessATableLacksTheRow() {
        Desk desk = new Desk(Shape.ofNodes(1), STREAMS.formatted("accepted_at") + REJECTED.formatted("t") + """
                CREATE TABLE t (kw BIGINT PRIMARY KEY, v INT);
                CREATE ALARM sag ON s PER kw RAISE WHEN kw < 0;
                CREATE ALARM joined ON other JOIN t USING (kw) RAISE WHEN v < 0""");
        reject(desk, "s");
        reject(desk, "t");
        desk.world.runFor(14 * 60_000);
        assertThat(desk.raised("sag")).singleElement().matches(now -> now.keys().gap());
        desk.world.runFor(2 * 60_000);

        assertThat(desk.raised("sag"))
                .singleElement()
                .matches(now -> !now.keys().gap());
        assertThat(desk.raised("joined"))
                .singleElement()
                .matches(now -> now.keys().gap());
    }

    private static boolean tellsOf(Notice notice, long time) {
        return notice.cause() == Notice.Cause.REJECTED && notice.covers(time);
    }

    private static void reject(Desk desk, String stream) {
        desk.send(stream + "_rejected", null, "{\"reason\":\"unknown field\"}");
    }

    private static void sendFor(Desk desk, int seconds) {
        for (int second = 0; second < seconds; second++) {
            desk.send(desk.now());
            desk.world.runFor(1_000);
        }
    }
}
