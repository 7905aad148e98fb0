package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hold goes by the limit that a table has now. */
final class LiftedLimitsTest {
    private static final String STEPS =
            "(SELECT k, feeder, v, LAG(v) OVER (PARTITION BY k ORDER BY ts) AS before FROM s) steps";

    @ParameterizedTest
    @ValueSource(strings = {"s JOIN limits", "s LEFT JOIN limits", STEPS + " JOIN limits"})
    void onlyTheKeyWhoseLimitStaysIsRaised(String source) {
        Desk desk = new Desk("""
                CREATE STREAM s (ts TIMESTAMP, k INT, feeder INT, v BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);
                CREATE TABLE limits (feeder INT PRIMARY KEY, hi BIGINT); INSERT INTO limits VALUES (17, 100), (18, 100);
                CREATE ALARM q ON %s USING (feeder) PER k RAISE WHEN v > hi FOR 1 MINUTE""".formatted(source));
        desk.world.runFor(1_000);
        desk.send(null, row(desk, 1, 17) + row(desk, 2, 18));
        desk.restartFromCheckpoints();
        desk.sql("UPDATE limits SET hi = 200 WHERE feeder = 17");
        desk.world.runFor(45_000);

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L))))
                .map(Desk::shown)
                .singleElement()
                .asString()
                .startsWith("2 raised")
                .doesNotContain("1 raised");
    }

    private static String row(Desk desk, int k, int feeder) {
        return "{\"ts\":%d,\"k\":%d,\"feeder\":%d,\"v\":150}\n".formatted(desk.now(), k, feeder);
    }
}
