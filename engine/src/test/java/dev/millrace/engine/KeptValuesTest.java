package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.wire.Bytes;
import dev.millrace.testkit.OwnHeap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Percentiles and distinct aggregates are exact, and their state is small. {@code -Dengine.seeds=N} tries more seeds. */
class KeptValuesTest {
    private static final long START = 1_000_000;
    private static final int ROWS_A_SECOND = 5000;
    private static final String MEDIANS =
            "SELECT k, MEDIAN(x)" + TestStream.hop(1000, 10_000) + "GROUP BY window_end, k";

    private static final List<String> KEYS = List.of("", "", ", a", ", t", ", f, t", ", b, x", ", accepted_at % 700");
    private static final List<String> AGGREGATES = List.of(
            "MEDIAN(y)",
            "MEDIAN(x), PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY b)",
            "PERCENTILE_CONT(0.95) WITHIN GROUP (ORDER BY x * 1000 + accepted_at % 977), SUM(x), MIN(t)",
            "COUNT(DISTINCT t), COUNT(DISTINCT b * 256), AVG(DISTINCT x)",
            "COUNT(DISTINCT t || ' at ' || CAST(accepted_at AS VARCHAR)), LAST_VALUE(x)",
            "SUM(DISTINCT b) FILTER (WHERE a > 2), MEDIAN(a)");

    private final TestStream stream = TestStream.of(0, "k INT, x DOUBLE, t VARCHAR");

    static IntStream seeds() {
        return RandomisedEngineTest.seeds();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void manyWindowsOfOneFoldEqualTheNaiveRun(int seed) {
        RandomRun run = new RandomRun(400_000 + seed, WindowLimits.DEFAULT);
        RandomisedEngineTest.check(run, run.run(selects(new Random(seed)), 12, 160, 14));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soDoLargePanes(int seed) {
        RandomRun run = new RandomRun(500_000 + seed, WindowLimits.DEFAULT);
        RandomisedEngineTest.check(run, run.run(selects(new Random(~seed)), 5, 6, 1200));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soDoWindowsThatSpanAnUpgrade(int seed) {
        RandomRun run = new RandomRun(600_000 + seed, WindowLimits.DEFAULT).upgradedAfter(1500);
        RandomisedEngineTest.check(run, run.run(selects(new Random(1000 + seed)), 8, 260, 8));
    }

    /** All of these have one fold, whose keys are a and b. */
    @ParameterizedTest
    @MethodSource("seeds")
    void oneQuerysKeyMayBeAnothersArgument(int seed) {
        Random random = new Random(seed);
        List<String> lists = List.of(
                "COUNT(*), COUNT(DISTINCT a), MEDIAN(b) # GROUP BY window_end",
                "a, PERCENTILE_DISC(0.3) WITHIN GROUP (ORDER BY b) # GROUP BY window_end, a",
                "a, b, COUNT(*) # GROUP BY window_end, a, b");
        Supplier<String> selects = () -> "SELECT "
                + lists.get(random.nextInt(seed % 2 == 0 ? 2 : 3))
                        .replace("#", TestStream.hop(200, 200L << random.nextInt(3)));
        RandomRun run = new RandomRun(700_000 + seed, WindowLimits.DEFAULT);
        RandomRun chosen = seed % 3 == 0 ? run.upgradedAfter(2500) : run;
        RandomisedEngineTest.check(chosen, chosen.run(selects, seed % 3 == 0 ? 8 : seed % 3, 150, 10));
    }

    @Test
    void aValueTakesFewBytesOnceAnUpgradeHasOutlivedItsWindows() {
        LongFunction<Object[]> row = n -> new Object[] {n % 10, Math.sqrt((double) n), null};
        long values = 10L * ROWS_A_SECOND;
        assertThat(after(30, RuleChange.NOT_YET, MEDIANS, row).retainedBytes()).isGreaterThan(70 * values);
        assertThat(after(30, START + 15_000, MEDIANS, row).retainedBytes()).isLessThan(40 * values);
    }

    @Test
    void aCheckpointKeepsItsOldFormUntilTheUpgrade() {
        LongFunction<Object[]> row = n -> new Object[] {n % 10, (double) n, null};
        Bytes oldMark = Bytes.of(new byte[] {-1, -1, -1, -1, 7});
        Bytes newMark = Bytes.of(new byte[] {-128, -128, -128, -128, 8});
        assertThat(after(3, RuleChange.NOT_YET, MEDIANS, row).checkpoint().toArray())
                .containsSequence(oldMark.toArray())
                .satisfies(bytes -> assertThat(has(bytes, newMark)).isFalse());
        assertThat(has(after(3, START, MEDIANS, row).checkpoint().toArray(), newMark))
                .isTrue();
    }

    @Test
    void textsThatHaveLeftEveryWindowAreForgotten() {
        String select = "SELECT COUNT(DISTINCT t)" + TestStream.hop(1000, 2000) + "GROUP BY window_end";
        LongFunction<Object[]> row = n -> new Object[] {0L, 0.0, "the visitor with number " + n};
        assertThat(after(100, START, select, row).retainedBytes()).isLessThan(400L * 2 * ROWS_A_SECOND);
    }

    @Test
    void theShortSlidesOfAnotherQueryLeaveFewPanesInALongWindow() {
        LongFunction<Object[]> row = n -> new Object[] {0L, (double) (n % 1000), null};
        WindowShard shard = after(
                200,
                START,
                List.of(
                        "SELECT MEDIAN(x)" + TestStream.hop(1000, 1000) + "GROUP BY window_end",
                        "SELECT MEDIAN(x)" + TestStream.hop(1_000_000, 1_000_000) + "GROUP BY window_end"),
                row);
        assertThat(shard.checkpoint().length()).isLessThan(12 * 3000);
    }

    /** Each sees another span of it, so each has its own copy of the values. */
    @Test
    @OwnHeap(mib = 128)
    void queriesThatBeganInsideOneWindowCloseItInLittleRoom() {
        int queries = 300;
        int values = 150_000;
        long end = START + 1_000_000;
        MegaGraph graph = Engine.newGraph(1);
        WindowShard shard = Engine.newShard(Lane.WHOLE_SECONDS);
        shard.changeRulesAt(Edition.NINTH, 0);
        for (int id = 0; id < queries; id++) {
            long start = START + 1000L * id;
            RegisteredQuery query = stream.query(
                    id,
                    start,
                    1,
                    "SELECT MEDIAN(x), COUNT(*)" + TestStream.hop(1_000_000, 1_000_000) + "GROUP BY window_end");
            graph.add(query);
            shard.add(query);
            Bytes rows = stream.encode(LongStream.range(0, id + 1 < queries ? 1 : values)
                    .mapToObj(n -> new Object[] {0L, (double) n, null})
                    .toList());
            MegaGraph.Fold fold = graph.open(Lane.WHOLE_SECONDS, start + 1000);
            graph.fold(new LoggedRows(0, stream.schema(), start, id, rows, new int[0]), List.of(fold));
            shard.merge(start + 1000, fold.finish().get(0));
            shard.advanceTo(start + 1000);
        }

        Map<Long, List<Window>> results = new HashMap<>();
        Window.collect(shard.advanceTo(end), results);

        for (long id = 0; id < queries; id++) {
            long zeros = queries - 1 - id;
            assertThat(results.get(id))
                    .containsExactly(new Window(end, List.of(List.of((values - 1 - zeros) / 2.0, values + zeros))));
        }
    }

    /** A few folds, each of which is soon read through more windows than it keeps totals for. */
    private static Supplier<String> selects(Random random) {
        List<String[]> folds = new ArrayList<>();
        for (int i = 0; i < 2; i++) {
            folds.add(new String[] {
                KEYS.get(random.nextInt(KEYS.size())), AGGREGATES.get(random.nextInt(AGGREGATES.size()))
            });
        }
        long unit = List.of(10L, 200L, 200L, 1000L).get(random.nextInt(4));
        return () -> {
            String[] fold = folds.get(random.nextInt(folds.size()));
            long slide = unit * (1 + random.nextInt(4) * random.nextInt(2)) * (unit == 10 ? 3 : 1);
            long size = unit * (1 + random.nextInt(unit == 10 ? 90 : 12));
            String window = TestStream.hop(slide, size);
            return "SELECT window_start, " + fold[1] + fold[0]
                    + (size % slide == 0 && random.nextInt(3) == 0 ? window.replace("HOP", "CUMULATE") : window)
                    + "GROUP BY window_start, window_end" + fold[0]
                    + (random.nextInt(4) == 0 ? " HAVING COUNT(DISTINCT a) > 1" : "");
        };
    }

    private static boolean has(byte[] all, Bytes part) {
        return IntStream.rangeClosed(0, all.length - part.length())
                .anyMatch(at -> new Bytes(all, at, part.length()).equals(part));
    }

    private WindowShard after(int seconds, long ninthAt, String select, LongFunction<Object[]> row) {
        return after(seconds, ninthAt, List.of(select), row);
    }

    private WindowShard after(int seconds, long ninthAt, List<String> selects, LongFunction<Object[]> row) {
        MegaGraph graph = Engine.newGraph(1);
        WindowShard shard = Engine.newShard(Lane.WHOLE_SECONDS);
        shard.changeRulesAt(Edition.NINTH, ninthAt);
        for (int id = 0; id < selects.size(); id++) {
            RegisteredQuery query = stream.query(id, START, 1, selects.get(id));
            graph.add(query);
            shard.add(query);
        }
        for (long second = 0; second < seconds; second++) {
            long offset = second * ROWS_A_SECOND;
            long end = START + 1000 * (second + 1);
            Bytes rows = stream.encode(LongStream.range(offset, offset + ROWS_A_SECOND)
                    .mapToObj(row)
                    .toList());
            MegaGraph.Fold fold = graph.open(Lane.WHOLE_SECONDS, end);
            graph.fold(new LoggedRows(0, stream.schema(), end - 1, offset, rows, new int[0]), List.of(fold));
            shard.merge(end, fold.finish().get(0));
            assertThat(shard.advanceTo(end).windowCount()).isPositive();
        }
        return shard;
    }
}
