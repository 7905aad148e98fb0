package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Alarms on rows of results that come at any time. */
final class RowAlarmsTest {
    private static final String GIVEN = """
            CREATE STREAM s (ts TIMESTAMP, k INT, v INT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);
            CREATE TABLE t (k INT PRIMARY KEY, live BOOLEAN); INSERT INTO t VALUES (1, TRUE), (2, TRUE);
            CREATE QUERY once AS SELECT DISTINCT k, ts, v FROM s;
            """;

    @Test
    void aHoldEndsAtItsInstantWithNoFurtherRowAndOutlastsARestart() {
        Desk desk = desk("CREATE ALARM a ON once PER k RAISE WHEN v > 5 FOR 60 SECONDS");
        long since = send(desk, 1, 9);
        desk.restartFromCheckpoints();
        assertThat(changes(desk)).isEmpty();
        desk.world.runFor(30_000);

        assertThat(changes(desk)).singleElement().asString().startsWith(raised(1, since, 60_000, 9));
    }

    @Test
    void aReplacementJudgesEachHoldAgain() {
        Desk desk = desk("CREATE ALARM a ON once PER k RAISE WHEN v > 5 FOR 60 SECONDS");
        long since = send(desk, 1, 9);
        send(desk, 2, 6);
        desk.sql("CREATE OR REPLACE ALARM a ON once PER k RAISE WHEN v > 7 FOR 10 SECONDS");
        desk.world.runFor(20_000);

        assertThat(changes(desk)).containsExactly(raised(1, since, 10_000, 9));
    }

    @Test
    void aTableAndAnOperatorClearKeysThatSendNothing() {
        Desk desk = desk("CREATE ALARM a ON once JOIN t USING (k) PER k WHERE live RAISE WHEN v > 5 FOR 1 SECOND");
        send(desk, 1, 9);
        send(desk, 2, 9);
        assertThat(changes(desk)).hasSize(2);
        desk.sql("UPDATE t SET live = FALSE WHERE k = 1");
        desk.world.runFor(3_000);
        desk.sql("CLEAR ALARM a WHERE k = 2");
        desk.world.runFor(3_000);

        assertThat(changes(desk).subList(2, 4))
                .satisfiesExactly(
                        first -> assertThat(first).startsWith("1 cleared").contains("a table change"),
                        second -> assertThat(second).startsWith("2 cleared").contains("an operator"));
    }

    @Test
    void whatLiesUnderANamedInputIsKnownToLaterRequests() {
        Desk desk = desk("CREATE QUERY some AS SELECT ts, k, v AS w FROM once WHERE v > 5");
        assertThatThrownBy(() -> desk.sql("CREATE ALARM a ON some PER k RAISE WHEN w > 5"))
                .hasMessageContaining("could never clear");
        desk.sql("CREATE ALARM a ON some PER k RAISE WHEN w < 8 FOR 5 SECONDS");
        desk.world.runFor(3_000);
        long since = send(desk, 1, 7);
        desk.world.runFor(5_000);

        assertThat(changes(desk)).containsExactly(raised(1, since, 5_000, 7));
    }

    @Test
    void aChangeInTheFirstWindowOfTheAlarmUnderItCounts() {
        Desk desk = desk("CREATE ALARM high ON TUMBLE(s, ts, INTERVAL '1' MINUTE) PER k RAISE WHEN MAX(v) > 5");
        desk.world.runFor(75_000 - desk.now() % 60_000);
        desk.sql("CREATE ALARM a ON high PER k RAISE WHEN alarm = 'raised' FOR 30 SECONDS");
        send(desk, 1, 9);
        desk.world.runFor(115_000);

        assertThat(changes(desk)).singleElement().asString().startsWith("1 raised");
    }

    private static Desk desk(String more) {
        Desk desk = new Desk(GIVEN + more);
        desk.world.runFor(3_000);
        return desk;
    }

    private static long send(Desk desk, int key, int value) {
        long stamp = desk.now();
        desk.send(null, "{\"ts\":%d,\"k\":%d,\"v\":%d}".formatted(stamp, key, value));
        desk.world.runFor(3_000);
        return stamp;
    }

    private static String raised(int key, long since, long holdMs, int value) {
        return key + " raised " + (since + holdMs) + " " + since + " " + value;
    }

    private static List<String> changes(Desk desk) {
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor("a", 0L))).stream()
                .map(Desk::shown)
                .toList();
    }
}
