package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Limits;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the randomised test does not check: faults, very long histories, and the sizes of partials. */
class EngineTest {
    private static final long START = 1_000_000;
    private static final String SECOND = TestStream.hop(1000, 1000);

    private final TestStream stream = TestStream.of(0, "k INT, n BIGINT, x DOUBLE");
    private final MegaGraph graph = Engine.newGraph(1);
    private final WindowShard shard = Engine.newShard(Lane.LONG_PANES);
    private final Map<Long, List<Window>> windows = new HashMap<>();
    private long queryCount;

    @Test
    void sumsRoundOnceAndSurviveOverflowOnTheWay() {
        long query = add("SELECT k, SUM(x), SUM(n)" + SECOND + "GROUP BY window_end, k");
        send(
                START,
                row(1, Long.MAX_VALUE, 1),
                row(1, 1, 0x1p-53),
                row(2, 0, Double.MAX_VALUE),
                row(2, 0, Double.MAX_VALUE));
        send(START + 200, row(1, -2, 0x1p-200), row(2, 0, -Double.MAX_VALUE));
        advanceTo(START + 1000);
        assertThat(windows.get(query).get(0).rows())
                .containsExactly(List.of(1L, Math.nextUp(1.0), Long.MAX_VALUE - 1), List.of(2L, Double.MAX_VALUE, 0L));
        assertThat(shard.arithmeticFaults()).isEmpty();
    }

    @Test
    void aTotalThatOverflowsIsNullAndAFault() {
        long query = add("SELECT SUM(n), SUM(x)" + SECOND + "GROUP BY window_end");
        send(START, row(1, Long.MAX_VALUE, Double.MAX_VALUE), row(1, 1, Double.MAX_VALUE));
        advanceTo(START + 1000);
        assertThat(windows.get(query).get(0).rows()).containsExactly(Arrays.asList(null, null));
        assertThat(shard.arithmeticFaults()).isEqualTo(Map.of(query, 2L));
    }

    @Test
    void faultsAreChargedToTheQueriesThatMetThem() {
        long inArgument = add("SELECT SUM(x / n)" + SECOND + "WHERE k = 1 GROUP BY window_end");
        add("SELECT SUM(x / n)" + SECOND + "WHERE k = 2 GROUP BY window_end");
        long inResidual = add("SELECT COUNT(*)" + SECOND + "WHERE k = 1 AND x / n > 1 GROUP BY window_end");
        add("SELECT COUNT(*)" + SECOND + "WHERE k = 2 AND x / n > 1 GROUP BY window_end");
        long inRange = add("SELECT COUNT(*)" + SECOND + "WHERE x / n > 100 GROUP BY window_end");
        long inProbe = add("SELECT COUNT(*)" + SECOND + "WHERE k / n IN (7, 8) GROUP BY window_end");
        add("SELECT COUNT(*)" + SECOND + "WHERE n <> 0 AND x / n > 100 GROUP BY window_end");
        long loose = add("SELECT MAX(k / n)" + SECOND + "WHERE x > 1 GROUP BY window_end");
        long tight = add("SELECT MAX(k / n)" + SECOND + "WHERE x > 3 GROUP BY window_end");
        send(START, row(1, 0, 2), row(2, 1, 2), row(1, 0, 4), row(1, 1, 4));
        assertThat(shard.arithmeticFaults())
                .isEqualTo(Map.of(inArgument, 2L, inResidual, 2L, inRange, 2L, inProbe, 2L, loose, 2L, tight, 1L));
    }

    @Test
    void aQuotientKeepsBothItsBounds() {
        long query = add("SELECT COUNT(*)" + SECOND + "WHERE x / n BETWEEN 1 AND 2 GROUP BY window_end");
        send(START, row(1, 2, 1), row(1, 2, 3), row(1, 2, 5));
        advanceTo(START + 1000);
        assertThat(windows.get(query).get(0).rows()).containsExactly(List.of(1L));
    }

    @Test
    void thresholdsOnAnotherColumnLoseNoRowAndNoFault() {
        long[][] pairs = {{7, 2}, {-7, 2}, {7, -2}, {-7, -2}, {0, 0}, {1, 0}, {30, 3}, {5, 1L << 60}, {5, 1}};
        Map<Long, Long> factors = new HashMap<>();
        for (long factor = -20; factor <= 20; factor++) {
            factors.put(
                    add("SELECT COUNT(*)" + SECOND + "WHERE k <> 1 AND k >= n * " + factor + " GROUP BY window_end"),
                    factor);
        }
        for (int epoch = 0; epoch < 2; epoch++) {
            boolean overflows = epoch == 0;
            send(
                    START + 200L * epoch,
                    Arrays.stream(pairs)
                            .filter(pair -> overflows || pair[1] < 1000)
                            .flatMap(pair -> Stream.of(pair, pair))
                            .map(pair -> row(pair[0], pair[1], 0))
                            .toArray(Object[][]::new));
        }
        advanceTo(START + 1000);

        factors.forEach((query, factor) -> {
            boolean overflows = factor >= 8 || factor < -8;
            long small = Arrays.stream(pairs)
                    .filter(pair -> pair[0] != 1 && pair[1] < 1000 && pair[0] >= pair[1] * factor)
                    .count();
            long large = !overflows && factor <= 0 ? 1 : 0;
            assertThat(windows.get(query).get(0).rows())
                    .as("factor %d", factor)
                    .containsExactly(List.of(4 * small + 2 * large));
            assertThat(shard.arithmeticFaults().getOrDefault(query, 0L)).isEqualTo(overflows ? 2 : 0);
        });
    }

    @Test
    void aLongWindowKeepsFewPanesBesideAShortOne() {
        int epochs = 5000;
        long longer = add("SELECT SUM(n), MIN(n)" + TestStream.hop(100_000, 300_000) + "GROUP BY window_end");
        add("SELECT SUM(n), MIN(n)" + TestStream.hop(200, 400) + "GROUP BY window_end");
        for (int epoch = 0; epoch < epochs; epoch++) {
            send(START + 200L * epoch, row(1, epoch, 0));
        }
        assertThat(shard.checkpoint().length()).isLessThan(4000);
        assertThat(windows.get(longer)).hasSize(10).allSatisfy(window -> {
            long to = (window.end() - START) / 200;
            long from = Math.max(0, to - 1500);
            assertThat(window.rows())
                    .containsExactly(List.of(LongStream.range(from, to).sum(), from));
        });
    }

    @Test
    void queriesThatMatchNothingLeaveNoTrace() {
        for (int i = 0; i < 1000; i++) {
            add("SELECT AVG(x)" + SECOND + "WHERE k = " + (i + 10) + " GROUP BY window_end");
        }
        assertThat(send(START, row(1, 1, 1)).length()).isZero();
        assertThat(shard.nextWindowEnd()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void queriesThatDifferInWindowOrHavingShareOneEntry() {
        add("SELECT AVG(x)" + SECOND + "WHERE k = 1 GROUP BY window_end");
        int alone = send(START, row(1, 1, 1)).length();
        for (int i = 1; i < 100; i++) {
            add("SELECT SUM(x)" + TestStream.hop(200, 200L * i) + "WHERE k = 1 GROUP BY window_end HAVING AVG(x) > "
                    + i);
        }
        assertThat(send(START + 200, row(1, 1, 1)).length()).isEqualTo(alone);
    }

    @Test
    void theDeepestExpressionsAreSharedAndEvaluated() {
        String deep = "n" + " + k".repeat(Limits.EXPRESSION_DEPTH - 10);
        String select = "SELECT SUM(%s)%%sWHERE k = 1 AND %s <> 0 GROUP BY window_end".formatted(deep, deep);
        add(select.formatted(TestStream.hop(1000, 2000)));
        long query = add(select.formatted(SECOND));
        send(START, row(1, 10, 0));
        advanceTo(START + 1000);
        assertThat(windows.get(query).get(0).rows()).containsExactly(List.of((long) Limits.EXPRESSION_DEPTH));
    }

    @Test
    void aLooserThresholdThatStartsInsideAnEpochSeesOnlyLaterRows() {
        long tight = add("SELECT SUM(n)" + SECOND + "WHERE x > 3 GROUP BY window_end");
        long loose = add("SELECT SUM(n)" + SECOND + "WHERE x > 1 GROUP BY window_end", START + 100);
        MegaGraph.Fold fold = graph.open(Lane.LONG_PANES, START + 200);
        graph.fold(batch(START + 50, row(1, 1, 5)), List.of(fold));
        graph.fold(batch(START + 150, row(1, 10, 5)), List.of(fold));
        graph.fold(batch(START + 99, row(1, 100, 5)), List.of(fold));
        shard.merge(START + 200, fold.finish().get(0));
        advanceTo(START + 1000);
        assertThat(windows.get(tight).get(0).rows()).containsExactly(List.of(111L));
        assertThat(windows.get(loose).get(0).rows()).containsExactly(List.of(10L));
    }

    @Test
    void partitionsNeverChange() {
        QueryPlan plan = stream.query(0, START, 1, "SELECT AVG(x)" + SECOND + "WHERE k = 17 GROUP BY window_end")
                .plan();
        assertThat(Engine.partitionOf(plan, 1_000_003)).isEqualTo(675_683);
    }

    private long add(String select) {
        return add(select, START);
    }

    private long add(String select, long startsAt) {
        byte[] plan = stream.query(queryCount, startsAt, 1, select).encodedPlan();
        RegisteredQuery query = new RegisteredQuery(queryCount, 0, Lane.LONG_PANES, 0, startsAt, plan);
        graph.add(query);
        shard.add(query);
        return queryCount++;
    }

    private static Object[] row(long k, long n, double x) {
        return new Object[] {k, n, x};
    }

    private LoggedRows batch(long time, Object[]... rows) {
        return new LoggedRows(0, stream.schema(), time, 0, stream.encode(List.of(rows)), new int[0]);
    }

    /** Runs one epoch, and returns its partial. */
    private Bytes send(long time, Object[]... rows) {
        long epochEnd = Lane.LONG_PANES.epochEnd(time);
        MegaGraph.Fold fold = graph.open(Lane.LONG_PANES, epochEnd);
        graph.fold(batch(time, rows), List.of(fold));
        Bytes partial = fold.finish().get(0);
        shard.merge(epochEnd, partial);
        advanceTo(epochEnd);
        return partial;
    }

    private void advanceTo(long time) {
        Window.collect(shard.advanceTo(time), windows);
    }
}
