package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.table.Tables;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A fold that would pass its limits is given up early, and names the queries to blame. */
class FoldLimitsTest {
    private static final long NOW = 1_000_000;
    private static final long LIMIT = 1 << 20;
    private static final String SECOND = TestStream.hop(1000, 1000);

    private final TestStream stream = TestStream.of(0, "k BIGINT, x DOUBLE, t VARCHAR");
    private final MegaGraph graph = Engine.newGraph(1);
    private final List<RegisteredQuery> queries = new ArrayList<>();

    FoldLimitsTest() {
        graph.limitTo(new FoldLimits(LIMIT, true, 0, FoldLimits.UNTIMED, () -> false));
    }

    @Test
    void manyAlertsAreAllBlamedAfterAFewRows() {
        IntStream.range(0, 100).forEach(i -> add("SELECT k, x FROM s WHERE x < " + (200 + i)));
        Overflow overflow = overflowOf(Lane.ALERTS, meters(50_000));
        assertThat(overflow.cause()).isEqualTo(Overflow.Cause.BYTES);
        assertThat(overflow.rowsRead()).isLessThan(5000);
        assertThat(blamed(overflow)).hasSize(100);
    }

    @Test
    void oneOverflowNamesTheCostlyFoldsWhoseTurnNeverCameAndNoCheapOne() {
        graph.limitTo(new FoldLimits(LIMIT, true, 400_000, FoldLimits.UNTIMED, () -> false));
        List<Long> costly = IntStream.range(0, 200)
                .mapToObj(i ->
                        add("SELECT CAST(x + k" + " * x".repeat(i % 20) + " AS VARCHAR) AS c FROM s WHERE CAST(k + " + i
                                + " AS VARCHAR) <> t" + " || t".repeat(i / 20)))
                .toList();
        long cheap = add("SELECT x FROM s WHERE k = 1");
        Overflow overflow = overflowOf(Lane.ALERTS, meters(5000));

        List<Long> named = Stream.concat(overflow.loads().stream(), overflow.next().stream())
                .map(load -> load.queryIds()[0])
                .toList();
        assertThat(overflow.loads()).hasSizeLessThan(100);
        assertThat(named).containsAll(costly);
        assertThat(overflow.next()).noneMatch(load -> load.queryIds()[0] == cheap);
    }

    @Test
    void aBatchThatTakesLongIsGivenUpThoughItsCountIsLowAndOnlyDenseFoldsAreBlamed() {
        long[] nanos = {0};
        graph.limitTo(new FoldLimits(LIMIT, true, 600_000, () -> nanos[0] += 100_000_000, () -> false));
        long dense = add("SELECT SUM(x), MIN(x)" + SECOND + "GROUP BY window_end");
        add("SELECT SUM(x)" + SECOND + "WHERE k = 0 GROUP BY window_end");
        assertThat(fold(Lane.WHOLE_SECONDS, meters(5000)).overflow())
                .as("so little work is slow only in cold code")
                .isNull();
        Overflow overflow = overflowOf(Lane.WHOLE_SECONDS, meters(600_000));
        assertThat(overflow.cause()).isEqualTo(Overflow.Cause.TIME);
        assertThat(blamed(overflow)).containsExactly(dense);

        long second = add("SELECT MAX(x), MAX(k)" + SECOND + "GROUP BY window_end");
        assertThat(blamed(overflowOf(Lane.WHOLE_SECONDS, meters(600_000))))
                .as("a cheap one stays though most go")
                .containsExactlyInAnyOrder(dense, second);
    }

    /** Each of a few folds does a large part of their work, however little that is. */
    @Test
    void plainTotalsStayBesideHeavyFoldsAndAfterThoseHaveLeft() {
        graph.limitTo(new FoldLimits(LIMIT, true, 600_000, () -> 25 * graph.work(), () -> false));
        add("SELECT COUNT(*)" + SECOND + "GROUP BY window_end");
        add("SELECT SUM(x)" + SECOND + "GROUP BY window_end");
        List<Long> heavy = IntStream.range(50, 53)
                .mapToObj(i -> add("SELECT SUM(x * " + i + "), MAX(x)" + SECOND + "GROUP BY window_end, k % " + i))
                .toList();
        assertThat(blamed(overflowOf(Lane.WHOLE_SECONDS, meters(600_000)))).containsExactlyInAnyOrderElementsOf(heavy);

        heavy.forEach(id -> graph.end(id, NOW));
        assertThat(blamed(overflowOf(Lane.WHOLE_SECONDS, meters(600_000)))).isEmpty();
    }

    @Test
    void oneFoldThatNeedsMoreThanACoreIsBlamed() {
        add("SELECT SUM(x)" + SECOND + "GROUP BY window_end");
        long costly = add("SELECT SUM(" + joined(50, " + ", i -> "POWER(x + k, 1." + i + ")") + ")" + SECOND
                + "GROUP BY window_end");

        assertThat(overflowsWithABatchEvery(100))
                .as("while the core has time to spare")
                .isEmpty();
        assertThat(overflowsWithABatchEvery(5))
                .as("an overflow for the costly fold")
                .isNotEmpty()
                .allMatch(overflow -> blamed(overflow).equals(List.of(costly)));
    }

    @Test
    void cheapOnesThatNeedAsMuchTogetherAreNot() {
        addCheapFolds();

        assertThat(overflowsWithABatchEvery(1)).isEmpty();
        assertThat(graph.work()).isGreaterThan(600_000_000);
    }

    private List<Overflow> overflowsWithABatchEvery(long gapMs) {
        graph.limitTo(new FoldLimits(LIMIT, true, 2000, graph::work, () -> false));
        return IntStream.range(0, 200)
                .mapToObj(n -> fold(Lane.WHOLE_SECONDS, batch(NOW + n * gapMs, 2000, FoldLimitsTest::meter)))
                .flatMap(fold -> Stream.ofNullable(fold.overflow()))
                .toList();
    }

    @Test
    void manyCheapFoldsThatTogetherPassTheAllowanceAreLetBe() {
        graph.limitTo(new FoldLimits(LIMIT, true, 2_000_000, FoldLimits.UNTIMED, () -> false));
        addCheapFolds();
        for (int batch = 0; batch < 10; batch++) {
            assertThat(fold(Lane.WHOLE_SECONDS, meters(10_000)).overflow()).isNull();
        }
        assertThat(graph.work()).as("over twice what is saved up").isGreaterThan(100_000_000);
    }

    @Test
    void soAreTheyInColdCode() {
        graph.limitTo(new FoldLimits(LIMIT, true, 20_000, () -> 20 * graph.work(), () -> false));
        addCheapFolds();
        assertThat(fold(Lane.WHOLE_SECONDS, meters(20_000)).overflow()).isNull();
        assertThat(20 * graph.work()).isGreaterThan(400_000_000);
    }

    @Test
    void aCostlyFoldAmongThemGoesAlone() {
        graph.limitTo(new FoldLimits(LIMIT, true, 50_000, FoldLimits.UNTIMED, () -> false));
        addCheapFolds();
        long costly = add("SELECT COUNT(*)" + SECOND + "WHERE "
                + joined(2500, " OR ", i -> "(x+" + i + ")*k<k*(x+" + i + ")") + " GROUP BY window_end");
        Overflow overflow = overflowOf(Lane.WHOLE_SECONDS, meters(50_000));
        assertThat(blamed(overflow)).containsExactly(costly);
        assertThat(overflow.next()).allMatch(load -> load.queryIds()[0] == costly);
    }

    @Test
    void theyGoTooRatherThanHoldUpOthersWithOneBatchForLong() {
        graph.limitTo(new FoldLimits(LIMIT, true, 900_000, FoldLimits.UNTIMED, () -> false));
        addCheapFolds();
        assertThat(blamed(overflowOf(Lane.WHOLE_SECONDS, meters(900_000)))).hasSizeGreaterThan(100);
        assertThat(graph.work()).isLessThan(650_000_000);
    }

    @Test
    void theTimeThatANewIndexTakesIsNotTheFaultOfTheLargestFold() {
        graph.limitTo(new FoldLimits(LIMIT, true, 600_000, () -> graph.work() == 0 ? 0 : 240_000_000, () -> false));
        add("SELECT SUM(x), MIN(x)" + SECOND + "GROUP BY window_end");
        IntStream.range(0, 10_000)
                .forEach(i -> add("SELECT SUM(x)" + SECOND + "WHERE k = " + ~i + " GROUP BY window_end"));
        assertThat(fold(Lane.WHOLE_SECONDS, meters(600_000)).overflow()).isNull();
    }

    private void addCheapFolds() {
        IntStream.range(0, 200)
                .forEach(i -> add("SELECT SUM(x + " + i + ")" + SECOND + "WHERE k > " + ~i + " GROUP BY window_end"));
    }

    @Test
    void aLadderThatGrowsOnlyAsItIsFinishedIsBlamedWhole() {
        IntStream.range(0, 64)
                .forEach(i -> add("SELECT k, MAX(x)" + SECOND + "WHERE x < " + (200 + i) + " GROUP BY window_end, k"));
        Overflow overflow = overflowOf(Lane.WHOLE_SECONDS, meters(10_000));
        assertThat(overflow.rowsRead()).isZero();
        assertThat(overflow.loads()).hasSize(64).allMatch(load -> load.amount() > 100_000);
    }

    @Test
    void manyAggregatesOutweighABystander() {
        add("SELECT COUNT(*)" + SECOND + "GROUP BY window_end");
        long greedy = add("SELECT k, " + joined(250, ", ", i -> joined(4, " + ", j -> "MAX(x + " + (4 * i + j) + ")"))
                + SECOND + "GROUP BY window_end, k");
        assertThat(blamed(overflowOf(Lane.WHOLE_SECONDS, meters(5000))).get(0)).isEqualTo(greedy);
    }

    @Test
    void longTextCountsInKeysStatesAndRows() {
        LoggedRows batch = batch(NOW, 300, i -> new Object[] {(long) i, 0.0, "v".repeat(10_000)});
        long alert = add("SELECT t FROM s");
        assertThat(blamed(overflowOf(Lane.ALERTS, batch))).containsExactly(alert);
        for (String select :
                List.of("SELECT k, t%sGROUP BY window_end, k, t", "SELECT k, MAX(t)%sGROUP BY window_end, k")) {
            long query = add(select.formatted(SECOND));
            assertThat(blamed(overflowOf(Lane.WHOLE_SECONDS, batch))).containsExactly(query);
            graph.end(query, 0);
        }
    }

    @Test
    void costlyFiltersAreBlamedEvenIfTheirTurnNeverCame() {
        add("SELECT k FROM s WHERE k = 7");
        List<Long> costly = IntStream.range(0, 200)
                .mapToObj(i -> add("SELECT k FROM s WHERE t NOT LIKE '%zzzz_" + i + "%'"))
                .toList();
        Overflow overflow = overflowOf(Lane.ALERTS, batch(NOW, 1, i -> new Object[] {7L, 0.0, "z".repeat(8_000_000)}));
        assertThat(overflow.cause()).isEqualTo(Overflow.Cause.WORK);
        assertThat(blamed(overflow)).isSubsetOf(costly).hasSizeGreaterThan(180);
    }

    @Test
    void aHugeExpressionIsBlamedOnlyWhenItGetsManyRows() {
        add("SELECT k FROM s WHERE k = 7");
        long costly = add("SELECT k FROM s WHERE " + joined(2500, " OR ", i -> "(x+" + i + ")*k<k*(x+" + i + ")"));
        for (int second = 0; second < 5; second++) {
            LoggedRows few = batch(NOW + 1000L * second, 500, FoldLimitsTest::meter);
            assertThat(fold(Lane.ALERTS, few).overflow()).isNull();
        }
        assertThat(blamed(overflowOf(Lane.ALERTS, meters(50_000)))).containsExactly(costly);
    }

    @Test
    void aQueryCostsNothingOutsideItsLifeAndIsStillThereForARerun() {
        long query = add("SELECT k, x FROM s");
        graph.end(query, NOW + 1);
        assertThat(fold(Lane.ALERTS, batch(NOW + 1, 100_000, FoldLimitsTest::meter))
                        .bytes())
                .isZero();
        assertThat(fold(Lane.ALERTS, meters(10)).finish().get(0).length()).isPositive();
        graph.end(query, NOW);
        assertThat(fold(Lane.ALERTS, meters(100_000)).bytes()).isZero();

        graph.add(stream.query(9, NOW + 5, 1, "SELECT x, k FROM s"));
        assertThat(overflowOf(Lane.ALERTS, meters(100_000)).loads()).isEmpty();
        assertThat(fold(Lane.ALERTS, meters(100_000)).overflow()).isNull();
        assertThat(fold(Lane.ALERTS, batch(NOW + 5, 1, FoldLimitsTest::meter)).bytes())
                .isPositive();
    }

    @Test
    void aPassGoesInStepsAndCanBeCancelled() {
        boolean[] cancelled = {false};
        graph.limitTo(new FoldLimits(LIMIT, false, 0, FoldLimits.UNTIMED, () -> cancelled[0]));
        add("SELECT SUM(x)" + SECOND + "GROUP BY window_end");
        MegaGraph.Fold fold = graph.open(Lane.WHOLE_SECONDS, NOW + 1000);
        MegaGraph.Pass pass = graph.begin(meters(50_000), Tables.NONE, List.of(fold));
        assertThat(pass.advance(1)).isFalse();
        cancelled[0] = true;
        assertThat(pass.advance(1)).isTrue();
        assertThat(fold.overflow()).extracting(Overflow::cause).isEqualTo(Overflow.Cause.CANCELLED);
    }

    @Test
    void slicesOfKeysEachFitAndMakeUpTheWhole() {
        long query = add("SELECT k, COUNT(DISTINCT x)" + SECOND + "GROUP BY window_end, k");
        LoggedRows batch = batch(NOW, 40_000, i -> new Object[] {i / 2 - 5000L, (double) i, ""});
        assertThat(overflowOf(Lane.WHOLE_SECONDS, batch).loads()).hasSize(1);

        List<Bytes> bounds = new ArrayList<>(graph.keyBounds(batch, Tables.NONE, Lane.WHOLE_SECONDS, KeyRange.ALL, 4));
        assertThat(bounds).hasSize(3);
        bounds.add(0, Bytes.EMPTY);
        bounds.add(Bytes.EMPTY);
        List<KeyRange> slices = IntStream.range(0, 4)
                .mapToObj(i -> new KeyRange(bounds.get(i), bounds.get(i + 1)))
                .toList();
        List<Bytes> apart = slices.stream()
                .flatMap(slice -> piecesOf(batch, List.of(slice)).stream())
                .toList();
        graph.limitTo(FoldLimits.NONE);
        List<List<Object>> whole = rowsOf(query, piecesOf(batch, List.of(KeyRange.ALL)));
        assertThat(whole).hasSize(20_000);
        assertThat(rowsOf(query, apart)).isEqualTo(whole);
        assertThat(rowsOf(query, piecesOf(batch, slices))).isEqualTo(whole);
    }

    private List<Bytes> piecesOf(LoggedRows batch, List<KeyRange> slices) {
        MegaGraph.Fold fold = graph.open(Lane.WHOLE_SECONDS, NOW + 1000, slices);
        graph.fold(batch, List.of(fold));
        return fold.finish();
    }

    /** Each piece goes to a shard of its own. */
    private List<List<Object>> rowsOf(long query, List<Bytes> pieces) {
        Map<Long, List<Window>> windows = new HashMap<>();
        for (Bytes piece : pieces) {
            WindowShard shard = Engine.newShard(Lane.WHOLE_SECONDS);
            queries.forEach(shard::add);
            shard.merge(NOW + 1000, piece);
            Window.collect(shard.advanceTo(NOW + 1000), windows);
        }
        return windows.get(query).stream()
                .flatMap(window -> window.rows().stream())
                .toList();
    }

    /** In the square of their number it takes minutes. */
    @Test
    @Timeout(20)
    void theQueriesOfOneFoldEndInLinearTime() {
        RegisteredQuery first = stream.query(0, 0, 1, "SELECT k FROM s");
        int count = 300_000;
        for (long id = 0; id < count; id++) {
            graph.add(new RegisteredQuery(id, 0, first.lane(), first.partition(), 0, first.encodedPlan()));
        }
        for (long id = count - 1L; id >= 0; id--) {
            graph.end(id, NOW);
        }
        graph.forgetEndedBy(NOW);
        assertThat(fold(Lane.ALERTS, meters(10)).bytes()).isZero();
    }

    private long add(String select) {
        RegisteredQuery query = stream.query(queries.size(), 0, 1, select);
        queries.add(query);
        graph.add(query);
        return query.id();
    }

    private MegaGraph.Fold fold(Lane lane, LoggedRows batch) {
        MegaGraph.Fold fold = graph.open(lane, lane.epochEnd(batch.acceptedAt()));
        graph.fold(batch, List.of(fold));
        return fold;
    }

    private Overflow overflowOf(Lane lane, LoggedRows batch) {
        MegaGraph.Fold fold = fold(lane, batch);
        if (fold.overflow() == null) {
            assertThat(fold.finish()).isEmpty();
        }
        return fold.overflow();
    }

    private static List<Long> blamed(Overflow overflow) {
        return overflow.loads().stream()
                .flatMapToLong(load -> Arrays.stream(load.queryIds()))
                .boxed()
                .toList();
    }

    private LoggedRows meters(int count) {
        return batch(NOW, count, FoldLimitsTest::meter);
    }

    private static Object[] meter(int id) {
        return new Object[] {(long) id, 0.0, ""};
    }

    private LoggedRows batch(long time, int count, IntFunction<Object[]> row) {
        Bytes rows = stream.encode(IntStream.range(0, count).mapToObj(row).toList());
        return new LoggedRows(0, stream.schema(), time, 0, rows, new int[0]);
    }

    private static String joined(int count, String separator, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
    }
}
