package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** The layers above an operator take the marks of its own start for real gaps. */
final class OwnStartMarksTest {
    private final Desk desk = new Desk(
            Shape.ofNodes(1),
            "CREATE STREAM s (ts TIMESTAMP, k INT, v BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND)");

    @Test
    @KnownBug(value = "M4", shows = "the outage of key 1")
    void anAlarmSeesAnOutageBesideBusyNewSessions() {
        desk.sql("""
                CREATE QUERY seen AS SELECT 0 AS k FROM SESSION(s, ts, INTERVAL '15' SECOND) WHERE k > 1 GROUP BY window_end, v
                UNION ALL SELECT k FROM TUMBLE(s, ts, INTERVAL '1' SECOND) WHERE k = 1 GROUP BY window_end, k;
                CREATE ALARM q ON TUMBLE(seen, window_end, INTERVAL '2' SECOND) PER k RAISE WHEN COUNT(*) < 1""");

        for (int second = 0; second < 38; second++) {
            desk.send(null, row(2, second) + (second > 18 && second < 26 ? "" : row(1, 0)));
            desk.world.runFor(1_000);
        }

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L))))
                .as("the outage of key 1")
                .anyMatch(window -> Desk.shown(window).contains("1 raised"));
    }

    @Test
    @KnownBug(value = "A26", shows = "notices on a healthy cluster")
    void aPatternOverANewIncreaseReportsNoLoss() {
        desk.send(null, row(1, 9_000));
        desk.sql("""
                CREATE QUERY used AS SELECT k, INCREASE(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k;
                CREATE QUERY q AS SELECT * FROM used MATCH_RECOGNIZE (PARTITION BY k ORDER BY window_end MEASURES A.v AS v
                  PATTERN (A B) DEFINE A AS v > 1000)""");

        for (int step = 0; step < 20; step++) {
            desk.send(null, row(1, 9_000 + step));
            desk.world.runFor(300);
        }

        assertThat(desk.notices("q")).as("notices on a healthy cluster").isEmpty();
    }

    private String row(int k, long v) {
        return "{\"ts\":%d,\"k\":%d,\"v\":%d}\n".formatted(desk.now(), k, v);
    }
}
