package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import java.util.List;
import org.junit.jupiter.api.Test;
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

    /** It would keep no row to join again. */
    @Test
    void anAggregateOfALimitCannotBeHeldOverRows() {
        assertThatThrownBy(() -> changesAfter("AVG(v) > MAX(hi)", 200))
                .hasMessageContaining("leave out the aggregates");
    }

    @Test
    void aLimitThatMovesAndIsStillPassedBreaksNoHoldOverRows() {
        assertThat(changesAfter("v > hi", 120, 100)).hasSize(1);
    }

    @Test
    void aLimitThatIsLiftedForAWhileBreaksAHoldOverRows() {
        assertThat(changesAfter("v > hi", 200, 100))
                .as("changes against a lifted limit")
                .isEmpty();
    }

    private static List<ResultLine.Window> changesAfter(String condition, int... limits) {
        Desk desk = new Desk("""
                CREATE STREAM s (ts TIMESTAMP, k INT, feeder INT, v BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);
                CREATE TABLE limits (feeder INT PRIMARY KEY, hi BIGINT); INSERT INTO limits VALUES (17, 100);
                CREATE ALARM q ON (SELECT DISTINCT * FROM s) once JOIN limits USING (feeder) PER k RAISE WHEN %s FOR 10 SECONDS""".formatted(condition));
        desk.world.runFor(3_000);
        desk.send(null, row(desk, 1, 17));
        for (int limit : limits) {
            desk.world.runFor(3_000);
            desk.sql("UPDATE limits SET hi = " + limit + " WHERE feeder = 17");
        }
        desk.world.runFor(12_000);
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L)));
    }

    private static String row(Desk desk, int k, int feeder) {
        return "{\"ts\":%d,\"k\":%d,\"feeder\":%d,\"v\":150}\n".formatted(desk.now(), k, feeder);
    }
}
