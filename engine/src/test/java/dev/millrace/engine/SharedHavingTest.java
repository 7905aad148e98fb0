package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that share their groups, and differ in HAVING, read only the groups that may pass. */
class SharedHavingTest {
    private static final long START = 1_000_000;
    private static final TestStream STREAM = TestStream.of(0, RandomQueries.COLUMNS);
    private static final List<String> CONDITIONS = List.of(
            "MAX(x) > #",
            "MAX(x) >= #.5",
            "MAX(x) BETWEEN # AND # AND SUM(b) / a > 0",
            "MAX(x) <= # AND MAX(x) <> #",
            "SUM(b) < #",
            "SUM(b) = #",
            "SUM(b) > #.5",
            "a = # AND MAX(x) > #",
            "SUM(b) / a > # AND MAX(x) > #",
            "MAX(x) > # OR a = #");

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void thoseThatComeAndGoEqualTheNaiveRun(int seed) {
        Random random = new Random(seed);
        RandomRun run = new RandomRun(seed, WindowLimits.DEFAULT);
        RandomisedEngineTest.check(
                run, run.run(() -> select(random, 200L << random.nextInt(1 + seed % 2)), 160, 60, 40));
    }

    @Test
    void eachHasTheFaultsThatItWouldAlone() {
        Random random = new Random(1);
        List<String> texts =
                Stream.generate(() -> select(random, 200)).limit(150).toList();
        Bytes rows = STREAM.encode(
                Stream.generate(new RandomQueries(random)::record).limit(2000).toList());
        WindowShard together = closed(texts, rows);

        assertThat(together.arithmeticFaults()).hasSize(texts.size());
        for (int query = 0; query < texts.size(); query++) {
            assertThat(together.arithmeticFaults().get((long) query))
                    .as(texts.get(query))
                    .isEqualTo(closed(List.of(texts.get(query)), rows)
                            .arithmeticFaults()
                            .get(0L));
        }
    }

    @Test
    void aThousandThresholdsCostFarLessThanAThousandReadings() {
        Bytes rows = STREAM.encode(IntStream.range(0, 2000)
                .mapToObj(row -> new Object[] {(long) row, 1L, (double) row, 0.0, "", 0L})
                .toList());
        List<String> texts = IntStream.range(0, 1000)
                .mapToObj(query -> "SELECT a" + TestStream.hop(200, 200) + "GROUP BY window_end, a HAVING MAX(x) > "
                        + (1990 + query / 100.0))
                .toList();

        assertThat(workOf(closed(texts, rows))).isLessThan(30 * workOf(closed(texts.subList(0, 1), rows)));
    }

    private static long workOf(WindowShard shard) {
        return shard.costs(0, 0).stream().mapToLong(FoldCost::work).sum();
    }

    private static String select(Random random, long sizeMs) {
        String having = Pattern.compile("#")
                .matcher(CONDITIONS.get(random.nextInt(CONDITIONS.size())))
                .replaceAll(blank -> String.valueOf(random.nextInt(6)));
        // One with no condition reads the groups in order, which may give them other numbers.
        having = random.nextInt(50) == 0 ? "TRUE" : having;
        return "SELECT a, t, f, MAX(x) AS top, SUM(b) AS total" + TestStream.hop(200, sizeMs)
                + "GROUP BY window_end, a, t, f HAVING " + having
                + (random.nextInt(4) == 0 ? " ORDER BY top DESC LIMIT 3" : "");
    }

    private static WindowShard closed(List<String> texts, Bytes rows) {
        MegaGraph graph = Engine.newGraph(1);
        WindowShard shard = Engine.newShard(Lane.LONG_PANES);
        for (int id = 0; id < texts.size(); id++) {
            RegisteredQuery query = STREAM.query(id, START, 1, texts.get(id));
            graph.add(query);
            shard.add(query);
        }
        MegaGraph.Fold fold = graph.open(Lane.LONG_PANES, START + 200);
        graph.fold(new LoggedRows(0, STREAM.schema(), START, 0, rows, new int[0]), List.of(fold));
        shard.merge(START + 200, fold.finish().get(0));
        var unused = shard.advanceTo(START + 200);
        return shard;
    }
}
