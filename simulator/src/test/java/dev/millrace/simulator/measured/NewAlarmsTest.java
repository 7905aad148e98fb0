package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.fleet.Shape;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An alarm over results judges its partial windows as far as the missing rows allow. */
final class NewAlarmsTest {
    private static final String HOUR = ", INTERVAL '1' SECOND, INTERVAL '1' HOUR)";
    private static final String TRIPS =
            "CREATE QUERY trips AS SELECT k, COUNT(*) AS n, MAX(v) AS top, AVG(v) AS mean FROM HOP(s, ts" + HOUR
                    + " GROUP BY window_end, k;";

    private final Desk desk = new Desk(Shape.ofNodes(1), """
            CREATE STREAM s (ts TIMESTAMP, k INT, v BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);
            CREATE QUERY old AS SELECT k, COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k""");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE ALARM q ON HOP(s, ts" + HOUR + " PER k RAISE WHEN INCREASE(v) > 2",
                "CREATE ALARM q ON HOP(old, window_end" + HOUR + " PER k RAISE WHEN SUM(n) >= 3",
                "CREATE ALARM odd ON s PER k RAISE WHEN v % 2 = 1; CREATE ALARM q ON HOP(odd, accepted_at" + HOUR
                        + " PER k RAISE WHEN COUNT(*) >= 3"
            })
    void aVerdictThatNoEarlierRowCouldUndoIsGivenAtOnce(String statements) {
        assertThat(raisedAfter(statements)).isOne();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "trips PER k RAISE WHEN n >= 3",
                "trips PER k RAISE WHEN top > 7002",
                "trips PER k RAISE WHEN n >= 3 FOR 2 SECONDS",
                "trips PER k RAISE WHEN SUM(n) >= 3",
                "(SELECT k, SUM(n) / 2 AS m FROM trips GROUP BY window_end, k) PER k RAISE WHEN m >= 3",
                "(SELECT k FROM trips WHERE n >= 3) PER k RAISE WHEN COUNT(*) > 0",
                "(SELECT k, n FROM trips UNION ALL SELECT k, n FROM old) PER k RAISE WHEN n >= 5",
                "trips JOIN (SELECT k, n AS m FROM old) USING (window_end, k) PER k RAISE WHEN n >= 5 AND m > 0"
            })
    void soIsOneOnTheValuesOfANewInput(String alarm) {
        assertThat(raisedAfter(TRIPS + "CREATE ALARM q ON " + alarm)).isOne();
    }

    @ParameterizedTest
    @CsvSource({
        "n >= 3, false",
        "top > 7002, false",
        "mean > 7002, true",
        "COUNT(*) FILTER (WHERE mean > 7002) > 0, true"
    })
    void onlyAChangeThatRestsOnASampleIsMarked(String condition, boolean isMarked) {
        raisedAfter(TRIPS + "CREATE ALARM q ON trips PER k RAISE WHEN " + condition);
        assertThat(linesOf(ResultLine.Window.class)).map(ResultLine.Window::gap).containsExactly(isMarked);
        assertThat(linesOf(ResultLine.Lost.class)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            (SELECT k, SUM(v) AS total FROM HOURS GROUP BY window_end, k) PER k RAISE WHEN total > 5            => true
            (SELECT k FROM HOURS GROUP BY window_end, k HAVING SUM(v) > 5) PER k RAISE WHEN COUNT(*) > 0        => true
            (SELECT k FROM HOURS GROUP BY window_end, k HAVING COUNT(*) > 2) PER k RAISE WHEN COUNT(*) > 0      => false
            (SELECT k, SUM(n) AS m FROM trips GROUP BY window_end, k) PER k RAISE WHEN m >= 3                   => false
            trips RAISE WHEN SUM(n) / COUNT(*) >= 3                                                             => true
            trips RAISE WHEN SUM(mean) / COUNT(*) < 9000                                                        => true
            HOURS PER k RAISE WHEN INCREASE(v * 0.5) > 2                                                        => true
            HOURS PER k RAISE WHEN TIME_WEIGHTED_AVG(v) > 6000                                                  => true
            HOURS PER k RAISE WHEN TIME_WEIGHTED_AVG(v) < 9000                                                  => true
            """)
    void aRaiseThatRestsOnASignOrAMeanIsMarkedInEveryLayer(String alarm, boolean isMarked) {
        assertThat(raisedAfter(TRIPS + "CREATE ALARM q ON " + alarm.replace("HOURS", "HOP(s, ts" + HOUR)))
                .isOne();
        assertThat(linesOf(ResultLine.Window.class)).map(ResultLine.Window::gap).containsExactly(isMarked);
        assertThat(desk.raised("q").get(0).keys().gap()).isEqualTo(isMarked);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "trips RAISE WHEN SUM(n) / COUNT(*) < 100",
                "(SELECT k, SUM(v) FILTER (WHERE v < 0) AS total FROM HOP(s, ts" + HOUR
                        + " GROUP BY window_end, k) PER k RAISE WHEN COALESCE(total, 0) < 5 CLEAR WHEN FALSE",
                "trips PER k RAISE WHEN n < 100",
                "trips PER k RAISE WHEN top < 9000",
                "(SELECT k, n - LAG(n) OVER (PARTITION BY k ORDER BY window_end) AS step FROM trips) PER k RAISE WHEN step > 0",
                "trips PER n RAISE WHEN top > 0",
                "(SELECT k, 100 - n AS spare FROM trips) PER k RAISE WHEN spare > 5",
                "(SELECT k FROM trips WHERE n < 100) PER k RAISE WHEN COUNT(*) > 0",
                "old o LEFT JOIN (SELECT k, n FROM trips WHERE n > 99) t USING (window_end, k) PER k RAISE WHEN t.n IS NULL"
            })
    void oneThatEarlierRowsCouldUndoIsToldAsALoss(String alarm) {
        assertThat(raisedAfter(TRIPS + "CREATE ALARM q ON " + alarm)).isZero();
        assertThat(linesOf(ResultLine.Lost.class)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INCREASE(v) < 100",
                "COALESCE(INCREASE(NULLIF(v, v)), 0) < 1",
                "COALESCE(TIME_WEIGHTED_AVG(NULLIF(v, v)), 0) < 1"
            })
    void aLowUseWaitsForAWholeWindow(String condition) {
        assertThat(raisedAfter("CREATE ALARM q ON HOP(s, ts" + HOUR + " PER k RAISE WHEN " + condition))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "kw > rating, 1",
        "SUM(kw) > MAX(rating), 1",
        "kw > 0.9 * least, 1",
        "kw < 1000 * rating, 0",
        "rating < 1000, 0"
    })
    void aTablesLimitIsPresumedToStayInAQueryUnderTheAlarm(String condition, int raised) {
        desk.sql(
                "CREATE TABLE feeders (k INT PRIMARY KEY, name VARCHAR, rating BIGINT); INSERT INTO feeders VALUES (1, 'a', 900)");
        assertThat(raisedAfter(
                        "CREATE QUERY load AS SELECT name, SUM(v) AS kw, MAX(rating) AS rating, MIN(rating) AS least FROM HOP(s, ts"
                                + HOUR
                                + " JOIN feeders USING (k) GROUP BY window_end, name; CREATE ALARM q ON load PER name RAISE WHEN "
                                + condition))
                .isEqualTo(raised);
        assertThat(linesOf(ResultLine.Window.class)).allMatch(ResultLine.Window::gap);
    }

    @Test
    void aRowThatStandsIsMarkedIfItPassedByAHighSum() {
        assertThat(
                        raisedAfter(
                                "CREATE QUERY high AS SELECT k FROM HOP(s, ts" + HOUR
                                        + " GROUP BY window_end, k HAVING SUM(v) > 5;"
                                        + "CREATE ALARM q ON (SELECT k, LAG(k) OVER (PARTITION BY k ORDER BY window_end) AS was FROM high) PER k RAISE WHEN k = 1"))
                .isOne();
        assertThat(desk.raised("q").get(0).keys().gap()).isTrue();
    }

    @Test
    void theValuesLeanTheSameWayAfterARestart() {
        raisedAfter(TRIPS + "CREATE ALARM q ON trips PER k RAISE WHEN n > 12;"
                + "CREATE ALARM low ON trips PER k RAISE WHEN n < 100");
        desk.restartFromCheckpoints();
        desk.send(null, "{\"ts\":%d,\"k\":1,\"v\":1}\n".formatted(desk.now()));
        desk.world.runFor(10_000);
        assertThat(desk.raised("q").get(0).keys().rowCount()).isOne();
        assertThat(desk.raised("low").get(0).keys().rowCount()).isZero();
    }

    @Test
    void aLowCountWithNoKeyRaisesThoughNoRecordEverCame() {
        desk.sql("CREATE ALARM q ON TUMBLE(s, ts, INTERVAL '2' SECOND) RAISE WHEN COUNT(*) < 1");
        desk.world.runFor(10_000);
        assertThat(linesOf(ResultLine.Window.class))
                .map(ResultLine.Window::isPartial)
                .containsExactly(false);
        assertThat(desk.raised("q").get(0).keys().rowCount()).isOne();
    }

    @Test
    void theValuesOfAnInputsPartialWindowsRaiseNothing() {
        assertThat(raisedAfter("CREATE QUERY sums AS SELECT k, COUNT(*) AS n FROM HOP(s, ts" + HOUR
                        + " GROUP BY window_end, k; CREATE ALARM q ON sums PER k RAISE WHEN n < 100"))
                .isZero();
    }

    private <T> List<T> linesOf(Class<T> kind) {
        return Desk.only(kind, desk.follow(new Cursor("q", 0L)));
    }

    private int raisedAfter(String statements) {
        desk.world.runFor(3_300);
        desk.sql(statements);
        for (int step = 0; step < 12; step++) {
            desk.send(null, "{\"ts\":%d,\"k\":1,\"v\":%d}\n".formatted(desk.now(), 7_000 + step));
            desk.world.runFor(500);
        }
        desk.world.runFor(3_000);
        return desk.raised("q").get(0).keys().rowCount();
    }
}
