package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.fold.MergedPlans;
import dev.millrace.engine.fold.SweepRules;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.QueryPlan;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rows that wait for a sweep keep to the graph's limits, and costly folds are still blamed. */
class SweepLimitsTest {
    private static final long NOW = 1_000_000;
    private static final long LIMIT = 4 << 20;
    private static final String SECOND = TestStream.hop(1000, 1000);
    private static final List<String> AGGREGATES =
            List.of("SUM(x)", "MIN(x)", "MAX(x)", "COUNT(x)", "SUM(id)", "MIN(id)", "MAX(id)", "COUNT(id)", "SUM(k)");

    private final TestStream stream = TestStream.of(0, "k BIGINT, id BIGINT, x DOUBLE, t VARCHAR");
    private final MegaGraph graph = new MergedPlans(1, SweepRules.USUAL);
    private long queryCount;

    SweepLimitsTest() {
        graph.limitTo(new FoldLimits(LIMIT, true, 0, FoldLimits.UNTIMED, () -> false));
        for (int list = 1; list < 1 << AGGREGATES.size(); list++) {
            int chosen = list;
            List<String> aggregates = IntStream.range(0, AGGREGATES.size())
                    .filter(at -> (chosen >> at & 1) != 0)
                    .mapToObj(AGGREGATES::get)
                    .toList();
            add("SELECT " + String.join(", ", aggregates) + SECOND + "WHERE k = " + list % 100
                    + " GROUP BY window_end");
        }
    }

    @Test
    void rowsThatWaitAreChargedAndLetGo() {
        MegaGraph.Fold fold = open();
        for (int i = 0; i < 20; i++) {
            graph.fold(batch(5000, SweepLimitsTest::usual), List.of(fold));
            assertThat(graph.retainedBytes()).isLessThan(LIMIT);
        }
        graph.releaseScratch();
        graph.fold(batch(1000, SweepLimitsTest::usual), List.of(fold));
        long waiting = graph.retainedBytes();
        long work = graph.work();
        assertThat(PartialContents.of(Lane.WHOLE_SECONDS, fold.finish().get(0))).containsEntry("7 at ", "[1010]");
        assertThat(graph.work()).as("the last rows were swept only now").isGreaterThan(work);
        graph.forgetEndedBy(NOW + 5000);
        assertThat(graph.retainedBytes()).isLessThan(waiting);
    }

    @Test
    void aTightLimitDoesNotLeaveEachBlockToBeSweptAlone() {
        graph.limitTo(new FoldLimits(1 << 20, true, 0, FoldLimits.UNTIMED, () -> false));
        MegaGraph.Fold fold = open();
        graph.fold(batch(100_000, SweepLimitsTest::usual), List.of(fold));
        long sweeps = IntStream.range(0, 40)
                .filter(i -> {
                    long work = graph.work();
                    graph.fold(batch(500, SweepLimitsTest::usual), List.of(fold));
                    return graph.work() - work > 100_000;
                })
                .count();
        assertThat(sweeps).isBetween(1L, 5L);
    }

    @Test
    void aPartialThatIsNeverFinishedHoldsNothingForLong() {
        graph.fold(batch(1500, SweepLimitsTest::usual), List.of(open()));
        graph.fold(batch(500, SweepLimitsTest::usual), List.of(open()));
        long work = graph.work();
        graph.forgetEndedBy(NOW + 5000);
        assertThat(graph.work()).isGreaterThan(work);
        work = graph.work();
        graph.releaseScratch();
        assertThat(graph.work()).isEqualTo(work);
        assertThat(graph.retainedBytes()).isLessThan(50_000);
    }

    @Test
    void aSweptFoldWithTooManyGroupsIsBlamed() {
        long greedy = add("SELECT id, MAX(x), MIN(t)" + SECOND + "WHERE k = 100 GROUP BY window_end, id");
        graph.fold(batch(2000, SweepLimitsTest::usual), List.of(open()));
        Overflow overflow = overflowOf(batch(400_000, i -> new Object[] {100L, (long) i, 0.0, ""}));
        assertThat(overflow.cause()).isEqualTo(Overflow.Cause.BYTES);
        assertThat(overflow.loads().get(0).queryIds()).containsExactly(greedy);
    }

    @Test
    void oneThatTurnsCostlyGoesBackToTheIndexAndIsBlamedThere() {
        String sum = String.join(
                " + ",
                IntStream.range(0, 400).mapToObj(i -> "POWER(x, 1." + i + ")").toList());
        long costly = add("SELECT SUM(" + sum + ")" + SECOND + "WHERE k = 100 GROUP BY window_end");
        graph.fold(batch(2000, SweepLimitsTest::usual), List.of(open()));
        Overflow overflow = overflowOf(batch(50_000, i -> new Object[] {100L, (long) i, 1.5, ""}));
        assertThat(overflow.cause()).isEqualTo(Overflow.Cause.WORK);
        assertThat(overflow.loads().stream().flatMapToLong(load -> Arrays.stream(load.queryIds())))
                .containsExactly(costly);
    }

    @Test
    void aPartialThatAnothersSweepOverfillsSaysSoWhenItIsNextUsed() {
        add("SELECT id, MAX(x), MIN(t)" + SECOND + "WHERE k = 100 GROUP BY window_end, id");
        graph.fold(batch(20_000, SweepLimitsTest::usual), List.of(open()));
        MegaGraph.Fold fold = open();
        graph.fold(batch(1000, i -> new Object[] {100L, (long) i, 0.0, ""}), List.of(fold));
        graph.limitTo(new FoldLimits(1000, true, 0, FoldLimits.UNTIMED, () -> false));
        graph.releaseScratch();
        MegaGraph.Fold other = graph.open(Lane.ALERTS, NOW + 1);
        graph.fold(batch(1, SweepLimitsTest::usual), List.of(other, fold));
        assertThat(other.overflow()).isNotNull().isEqualTo(fold.overflow());
        assertThat(fold.finish()).isEmpty();
    }

    /** Its source groups by the record's offset, which rows that wait no longer have. */
    @Test
    void aSessionBesideSweptFoldsGetsWhatItWouldAlone() {
        TestStream timed = TestStream.of(1, "k BIGINT, id BIGINT, x DOUBLE, ts TIMESTAMP, WATERMARK FOR ts AS ts");
        Statement.CreateQuery created = (Statement.CreateQuery) SqlCompiler.compile(
                        "CREATE QUERY q AS SELECT id, COUNT(*) FROM SESSION(s, ts, INTERVAL '1 s') WHERE k BETWEEN 3 AND 5"
                                + " GROUP BY window_start, window_end, id",
                        name -> timed.schema())
                .get(0);
        QueryPlan plan =
                Objects.requireNonNull(created.derived()).subqueries().get(0).plan();
        RegisteredQuery session = new RegisteredQuery(
                0,
                1,
                Lane.of(plan),
                1,
                0,
                Codec.of(QueryPlan.class).encode(plan).toArray());
        MegaGraph alone = Engine.newGraph(2);
        MegaGraph beside = new MergedPlans(2, new SweepRules(1, 16, 100_000, 1000));
        for (int id = 1; id <= 40; id++) {
            beside.add(timed.query(
                    id,
                    0,
                    1,
                    "SELECT SUM(x" + " + x".repeat(id) + ") FROM TUMBLE(s, ts, INTERVAL '1 s') WHERE k BETWEEN 0 AND "
                            + id + " GROUP BY window_end"));
        }
        Bytes rows = timed.encode(IntStream.range(0, 200)
                .mapToObj(row -> new Object[] {row % 10L, row % 7L, 0.5, NOW - row})
                .toList());

        List<Map<String, String>> partials = Stream.of(alone, beside)
                .map(each -> {
                    each.add(session);
                    MegaGraph.Fold fold =
                            each.open(session.lane(), session.lane().epochEnd(NOW));
                    each.fold(new LoggedRows(1, timed.schema(), NOW, 0, rows, new int[0], 0), List.of(fold));
                    return PartialContents.of(session.lane(), fold.finish().get(1));
                })
                .toList();
        assertThat(partials.get(1)).hasSize(60).isEqualTo(partials.get(0));
    }

    private Overflow overflowOf(LoggedRows batch) {
        MegaGraph.Fold fold = open();
        graph.fold(batch, List.of(fold));
        return Objects.requireNonNull(fold.overflow());
    }

    private MegaGraph.Fold open() {
        return graph.open(Lane.WHOLE_SECONDS, NOW + 1000);
    }

    private long add(String select) {
        graph.add(stream.query(queryCount, 0, 1, select));
        return queryCount++;
    }

    private static Object[] usual(int row) {
        return new Object[] {row % 100L, (long) row, 0.5, ""};
    }

    private LoggedRows batch(int count, IntFunction<Object[]> row) {
        Bytes rows = stream.encode(IntStream.range(0, count).mapToObj(row).toList());
        return new LoggedRows(0, stream.schema(), NOW, 0, rows, new int[0]);
    }
}
