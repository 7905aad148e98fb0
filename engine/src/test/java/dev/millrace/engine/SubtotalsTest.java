package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.testkit.OwnHeap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A large batch is added up by its keys before it is matched. That gives what the same rows do in batches too small for it. */
class SubtotalsTest {
    private static final long NOW = 1_000_000;
    private static final String SECOND = TestStream.hop(1000, 1000);
    private static final int SMALL_BATCH = 500;

    private record Folded(Map<String, String> contents, long work) {}

    private final TestStream stream = TestStream.of(
            0,
            "k BIGINT, area INT, site VARCHAR, x DOUBLE, y DOUBLE, n BIGINT, ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '1' DAY");
    private final List<String> selects = new ArrayList<>();

    static IntStream seeds() {
        return IntStream.range(0, 2 * Integer.getInteger("engine.seeds", 6));
    }

    @Test
    void fewKeysCostLessAndManyNoMore() {
        addTotalsBy("k", String::valueOf);
        Random random = new Random(1);
        List<Object[]> few = rows(40_000, i -> row(random.nextInt(100), 1 + random.nextDouble(), random));
        assertThat(fold(few, few.size()).work).isLessThan(fold(few, SMALL_BATCH).work * 9 / 10);
        List<Object[]> many = rows(200_000, i -> row(random.nextInt(1_000_000), 1, random));
        assertThat(fold(many, 2000).work).isLessThan(fold(many, SMALL_BATCH).work * 2);
    }

    @Test
    void neitherASmallFirstRequestNorASmallBatchBeforeKeepsALargeBatchFromThem() {
        addTotalsBy("k", String::valueOf);
        Random random = new Random(1);
        List<Object[]> few = rows(40_000, i -> row(random.nextInt(100), 1 + random.nextDouble(), random));
        Bytes scattered = stream.encode(rows(2000, i -> row(i, 1, random)));
        Bytes small = stream.encode(few.subList(0, 100));
        Bytes large = stream.encode(few);
        Bytes joined = new ByteWriter().putRaw(small).putRaw(large).view();
        long ideal = fold(List.of(scattered, small)).work + fold(List.of(large)).work;

        Folded folded = fold(List.of(scattered, joined));
        assertThat(folded.work).isLessThan(ideal * 21 / 20);
        assertThat(folded.contents).isEqualTo(fold(List.of(scattered, small, large)).contents);
    }

    @Test
    void theMostRowsOfTheLargestValuesAddUpExactly() {
        addTotalsBy("k", String::valueOf);
        Random random = new Random(1);
        check(rows(300_000, i -> row(0, i < 2048 ? Math.nextUp(0x1p-30) + i % 2 : -Math.nextDown(64.0), random)));
    }

    /** Only 80 pairs of a row and a query match. With 8 columns there is room for some of the keys at a time, and with 250 for none. */
    @Test
    @OwnHeap(mib = 128)
    void theCellsOfAWideStreamKeepWithinTheLimit() {
        for (int width : new int[] {8, 250}) {
            List<String> columns =
                    IntStream.range(0, width).mapToObj(i -> "c" + i).toList();
            TestStream wide = TestStream.of(0, "k INT, " + String.join(" DOUBLE, ", columns) + " DOUBLE");
            List<String> functions = List.of("AVG", "MIN", "MAX", "STDDEV", "COUNT");
            List<Map<String, String>> contents = new ArrayList<>();
            for (int batchRows : new int[] {SMALL_BATCH, 16_000}) {
                MegaGraph graph = Engine.newGraph(1);
                graph.limitTo(new FoldLimits(16 << 20, false, 0, FoldLimits.UNTIMED, () -> false));
                for (int id = 0; id < 80; id++) {
                    String function = functions.get(id % 5);
                    String list = columns.stream()
                            .map(column -> "%s(%s) AS %2$s".formatted(function, column))
                            .collect(Collectors.joining(", "));
                    graph.add(wide.query(
                            id,
                            0,
                            1,
                            "SELECT " + list + SECOND + "WHERE k = " + 1000 * (id / 5) + " GROUP BY window_end"));
                }
                MegaGraph.Fold fold = graph.open(Lane.WHOLE_SECONDS, NOW + 1000);
                for (int first = 0; first < 16_000; first += batchRows) {
                    long offset = first;
                    Bytes batch = wide.encode(rows(batchRows, i -> new Object[] {offset + i, 1.5 * (offset + i)}));
                    graph.fold(new LoggedRows(0, wide.schema(), NOW, first, batch, new int[0]), List.of(fold));
                }
                contents.add(
                        PartialContents.of(Lane.WHOLE_SECONDS, fold.finish().get(0)));
                assertThat(graph.retainedBytes()).isLessThan(12 << 20);
            }
            assertThat(contents.get(1)).isNotEmpty().isEqualTo(contents.get(0));
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anyValuesAndKeys(int seed) {
        Random random = new Random(seed * 7919L);
        if (seed % 3 == 0) {
            addTotalsBy("site", key -> "'s" + key + "'");
        } else {
            addTotalsBy(seed % 3 == 1 ? "k" : "k / 2", String::valueOf);
        }
        int keys = List.of(30, 300, 40_000).get(random.nextInt(3));
        int exponent = List.of(0, 0, -1060, -790, 795, 1000).get(random.nextInt(6));
        int spread = List.of(1, 20, 36, 60).get(random.nextInt(4));
        int gap = List.of(3000, 20_000, 1_000_000).get(random.nextInt(3));
        check(rows(40_000, i -> {
            double size = Math.scalb(random.nextDouble() - 0.3, exponent - random.nextInt(spread));
            Object[] row = row(random.nextInt(keys), random.nextInt(9) == 0 ? 0 : size + 0.0, random);
            if (random.nextInt(gap) == 0) {
                row[random.nextInt(row.length)] = null;
            } else if (random.nextInt(gap) == 0) {
                row[1] = 3L;
                row[3] = Math.scalb(size, 12) + 0.0;
            }
            return row;
        }));
    }

    @Test
    void fewKeysCostLessOnMeasuredTimeToo() {
        addTotalsOnBothClocks();
        Random random = new Random(1);
        List<Object[]> few =
                rows(40_000, i -> stamped(row(random.nextInt(100), 1, random), NOW - random.nextInt(1500)));
        long onBoth = fold(few, SMALL_BATCH).work - fold(few, few.size()).work;
        selects.removeIf(select -> select.contains("(s, ts,"));
        assertThat(onBoth).isGreaterThan((fold(few, SMALL_BATCH).work - fold(few, few.size()).work) * 3 / 2);
    }

    /** Some rows are late, and in the widest spread the panes are more than a table gives sheets to. */
    @ParameterizedTest
    @MethodSource("seeds")
    void anyStamps(int seed) {
        addTotalsOnBothClocks();
        Random random = new Random(seed);
        int spreadMs = List.of(1, 1500, 40_000).get(seed % 3);
        int gap = List.of(5000, 1_000_000).get(random.nextInt(2));
        check(rows(
                40_000,
                i -> stamped(
                        row(random.nextInt(60), random.nextInt(1000) / 8.0, random),
                        random.nextInt(gap) == 0 ? -1 : NOW + i / 10 - random.nextInt(spreadMs))));
    }

    private void addTotalsOnBothClocks() {
        addTotalsBy("k", String::valueOf);
        for (String select : List.copyOf(selects)) {
            selects.add(select.replace("accepted_at", "ts"));
            selects.add(select.replace(SECOND, TestStream.hop(3000, 5000)).replace("accepted_at", "ts"));
        }
    }

    private static Object[] stamped(Object[] row, long stamp) {
        Object[] longer = Arrays.copyOf(row, row.length + 1);
        longer[row.length] = stamp;
        return longer;
    }

    private void check(List<Object[]> rows) {
        Map<String, String> expected = fold(rows, SMALL_BATCH).contents;
        assertThat(expected).isNotEmpty();
        assertThat(fold(rows, rows.size()).contents).isEqualTo(expected);
    }

    private void addTotalsBy(String key, IntFunction<String> literal) {
        for (int i = 0; i < 40; i++) {
            String own = SECOND + "WHERE " + key + " = " + literal.apply(i) + " GROUP BY window_end";
            selects.add("SELECT AVG(x)" + own);
            selects.add("SELECT COUNT(*), SUM(y), SUM(x)" + own);
            selects.add("SELECT MIN(x), COUNT(y), SUM(n), VARIANCE(y)" + own + ", area");
            selects.add("SELECT LAST_VALUE(n)" + own);
            selects.add("SELECT SUM(x)" + SECOND + "WHERE area = " + i + " GROUP BY window_end, " + key);
        }
    }

    private static Object[] row(int key, double x, Random random) {
        return new Object[] {(long) key, key / 5L, "s" + key, x, random.nextInt(3000) / 10.0, random.nextLong()};
    }

    private static List<Object[]> rows(int count, IntFunction<Object[]> row) {
        return IntStream.range(0, count).mapToObj(row).toList();
    }

    private Folded fold(List<Object[]> rows, int batchRows) {
        return fold(IntStream.iterate(0, first -> first < rows.size(), first -> first + batchRows)
                .mapToObj(first -> stream.encode(rows.subList(first, Math.min(rows.size(), first + batchRows))))
                .toList());
    }

    private Folded fold(List<Bytes> batches) {
        MegaGraph graph = Engine.newGraph(1);
        for (int id = 0; id < selects.size(); id++) {
            graph.add(stream.query(id, 0, 1, selects.get(id)));
        }
        MegaGraph.Fold fold = graph.open(Lane.WHOLE_SECONDS, NOW + 1000);
        long first = 0;
        for (Bytes batch : batches) {
            graph.fold(new LoggedRows(0, stream.schema(), NOW, first, batch, new int[0]), List.of(fold));
            first += RowsReader.countRows(batch);
        }
        return new Folded(PartialContents.of(Lane.WHOLE_SECONDS, fold.finish().get(0)), graph.work());
    }
}
