package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.measured.TwoClockShard;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.window.WindowLimits;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The aggregates on values that break the usual ways of computing them. */
class AggregatesTest {
    private static final long START = 1_000_000;
    private static final String SECOND = TestStream.hop(1000, 1000);
    private static final String SLIDING = TestStream.hop(1000, 2000);
    private static final String BY_END = " GROUP BY window_end";

    private final TestStream stream = TestStream.of(0, "k INT, x DOUBLE");
    private final MegaGraph graph = Engine.newGraph(1);
    private final WindowShard shard =
            new TwoClockShard(Lane.WHOLE_SECONDS, KeyRange.ALL, new WindowLimits(100, 100, 1000));
    private final Map<Long, List<Window>> windows = new HashMap<>();
    private long queryCount;
    private long now = START;
    private long offset;

    @Test
    void aHugeValueLeavesNoTraceOnceItHasLeftTheWindow() {
        long query = add("SELECT AVG(x), STDDEV(x), MEDIAN(x), FIRST_VALUE(x)" + SLIDING + BY_END);

        second(row(1, 1e150));
        second(row(1, 1.0));
        second(row(1, 1.0));

        assertThat(rows(query, 2)).containsExactly(List.of(1.0, 0.0, 1.0, 1.0));
    }

    @Test
    void anAggregateOfNothingIsNullAndRaisesNoLowVoltageAlarm() {
        long all = add(
                "SELECT AVG(x), AVG(k) FILTER (WHERE k > 9), VAR_POP(x), VARIANCE(k), MEDIAN(x), LAST_VALUE(x), COUNT(DISTINCT x)"
                        + SECOND + BY_END);
        long low = add("SELECT AVG(x)" + SECOND + BY_END + " HAVING AVG(x) < 207");

        second(row(1, null));

        assertThat(rows(all, 0)).containsExactly(Arrays.asList(null, null, null, null, null, null, 0L));
        assertThat(windows).doesNotContainKey(low);
        assertThat(shard.arithmeticFaults()).isEmpty();
    }

    @Test
    void aBadValueGivesNullIsCountedAndStopsNothing() {
        long query = add("SELECT SUM(1 / x), VARIANCE(x), MEDIAN(1 / x)" + SECOND + BY_END);
        long bystander = add("SELECT COUNT(*)" + SECOND + BY_END);

        second(row(1, 0.0), row(1, 0x1p1000));
        second(row(1, 2.0), row(1, 4.0));

        assertThat(rows(query, 0)).containsExactly(Arrays.asList(0x1p-1000, null, 0x1p-1000));
        assertThat(rows(query, 1)).containsExactly(List.of(0.75, 2.0, 0.375));
        assertThat(shard.arithmeticFaults()).isEqualTo(Map.of(query, 3L));
        assertThat(windows.get(bystander)).hasSize(2);
    }

    @Test
    void aSmallSpreadAroundALargeMeanIsExact() {
        long query = add("SELECT VARIANCE(x), VAR_POP(x)" + SECOND + BY_END);

        second(row(1, 1e15 + 4), row(1, 1e15 + 7), row(1, 1e15 + 13), row(1, 1e15 + 16));

        assertThat(rows(query, 0)).containsExactly(List.of(30.0, 22.5));
    }

    @Test
    void tiesAtTheLimitGoToTheLeastKey() {
        long query = add("SELECT k, MAX(x) AS peak" + SECOND + BY_END + ", k ORDER BY peak DESC LIMIT 3");

        second(row(9, 5.0), row(1, null), row(7, 5.0), row(8, 6.0), row(3, 5.0));

        assertThat(rows(query, 0)).containsExactly(List.of(8L, 6.0), List.of(3L, 5.0), List.of(7L, 5.0));
    }

    @Test
    void tooManyDistinctValuesStopTheQueryRatherThanGiveAnEstimate() {
        shard.changeRulesAt(Edition.SECOND, RuleChange.NOT_YET);
        long query = add("SELECT COUNT(DISTINCT k)" + SECOND + BY_END);

        second(IntStream.range(0, 500).mapToObj(i -> row(i % 100, 0.0)).toArray(Object[][]::new));
        second(IntStream.range(0, 101).mapToObj(i -> row(i, 0.0)).toArray(Object[][]::new));

        assertThat(windows.get(query))
                .singleElement()
                .satisfies(window -> assertThat(window.rows()).containsExactly(List.of(100L)));
        assertThat(shard.stops())
                .singleElement()
                .satisfies(stop -> assertThat(stop.message()).contains("100 groups", "COUNT(DISTINCT)"));
    }

    private long add(String select) {
        RegisteredQuery query = stream.query(queryCount, START, 1, select);
        graph.add(query);
        shard.add(query);
        return queryCount++;
    }

    private List<List<Object>> rows(long query, int window) {
        return windows.get(query).get(window).rows();
    }

    private static Object[] row(long k, Double x) {
        return new Object[] {k, x};
    }

    private void second(Object[]... rows) {
        MegaGraph.Fold fold = graph.open(Lane.WHOLE_SECONDS, now + 1000);
        graph.fold(
                new LoggedRows(0, stream.schema(), now, offset, stream.encode(List.of(rows)), new int[0]),
                List.of(fold));
        now += 1000;
        offset += rows.length;
        shard.merge(now, fold.finish().get(0));
        Window.collect(shard.advanceTo(now), windows);
    }
}
