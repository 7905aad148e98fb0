package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Folds with no keys share tiles. Hundreds come, go, fall idle and are restored, and each window still has its own rows and no others. */
class KeylessFoldsTest {
    private static final long START = 1_000_000;
    private static final Lane LANE = Lane.LONG_PANES;
    private static final int KEYS = 150;
    private static final List<String> WINDOWS = List.of(
            TestStream.hop(200, 200),
            TestStream.hop(200, 1000),
            TestStream.hop(200, 1000),
            TestStream.hop(200, 16_000),
            TestStream.hop(600, 1000),
            TestStream.hop(1400, 400),
            TestStream.hop(4200, 21_000));
    private static final List<String> AGGREGATES =
            List.of("SUM(n)", "SUM(n)", "MIN(n), SUM(n), COUNT(*)", "MAX(t), SUM(n)");

    private record Row(long time, long n) {}

    private record Query(RegisteredQuery registered, int key, long endsAt) {}

    private final TestStream stream = TestStream.of(0, "k BIGINT, n BIGINT, t VARCHAR");
    private final MegaGraph graph = Engine.newGraph(1);
    private final List<Query> live = new ArrayList<>();
    private final Map<Integer, List<Row>> rowsByKey = new HashMap<>();
    private WindowShard shard = Engine.newShard(LANE);
    private long nextId;
    private long offset;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("engine.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyWindowHasItsOwnRows(int seed) {
        Random random = new Random(seed);
        int mostRows = List.of(2, 20, 200).get(seed % 3);
        long end = START;
        for (int epoch = 0; epoch < 300; epoch++) {
            end += 200;
            List<Bytes> partials = new ArrayList<>();
            for (long time = end - 200; time < end; time += 50) {
                for (int count = epoch == 0 ? 50 : random.nextInt(2); count > 0; count--) {
                    add(time, random);
                }
                partials.add(fold(time, random.nextInt(mostRows), random));
            }
            Collections.shuffle(partials, random);
            for (Bytes partial : partials) {
                shard.merge(end, partial);
            }
            check(shard.advanceTo(end), end);
            if (random.nextInt(40) == 0) {
                restart(random);
            }
        }
        live.forEach(query -> shard.shed(query.registered.id()));
        assertThat(shard.retainedBytes()).isZero();
    }

    private void add(long time, Random random) {
        int key = random.nextInt(KEYS);
        String select = "SELECT " + AGGREGATES.get(key % AGGREGATES.size())
                + WINDOWS.get(random.nextInt(WINDOWS.size())) + "WHERE k = " + key + " GROUP BY window_end";
        Query query = new Query(stream.query(nextId++, time, 1, select), key, time + 50L * (1 + random.nextInt(600)));
        live.add(query);
        graph.add(query.registered);
        graph.end(query.registered.id(), query.endsAt);
        follow(query);
    }

    private void follow(Query query) {
        shard.add(query.registered);
        shard.end(query.registered.id(), query.endsAt);
    }

    private Bytes fold(long time, int count, Random random) {
        List<Object[]> rows = new ArrayList<>();
        for (int i = 0; i <= count; i++) {
            int key = random.nextInt(KEYS);
            long n = random.nextInt(1_000_000);
            rowsByKey.computeIfAbsent(key, absent -> new ArrayList<>()).add(new Row(time, n));
            rows.add(new Object[] {(long) key, n, "t" + n});
        }
        MegaGraph.Fold fold = graph.open(LANE, LANE.epochEnd(time));
        graph.fold(new LoggedRows(0, stream.schema(), time, offset, stream.encode(rows), new int[0]), List.of(fold));
        offset += rows.size();
        return fold.finish().get(0);
    }

    private void check(ResultBlock block, long end) {
        Map<Long, List<Window>> windows = new HashMap<>();
        Window.collect(block, windows);
        live.removeIf(query -> query.endsAt < end);
        for (Query query : live) {
            QueryPlan.Windowed plan = (QueryPlan.Windowed) query.registered.plan();
            long from = Math.max(query.registered.startsAt(), end - plan.sizeMs());
            List<Row> rows = rowsByKey.getOrDefault(query.key, List.of()).stream()
                    .filter(row -> end % plan.slideMs() == 0 && row.time >= from)
                    .toList();
            assertThat(windows.getOrDefault(query.registered.id(), List.of()).stream()
                            .flatMap(window -> window.rows().stream()))
                    .as("query %d at %d", query.registered.id(), end)
                    .isEqualTo(rows.isEmpty() ? List.of() : List.of(resultOf(query.key, rows)));
        }
    }

    private static List<Object> resultOf(int key, List<Row> rows) {
        LongSummaryStatistics all = rows.stream().mapToLong(Row::n).summaryStatistics();
        return switch (key % AGGREGATES.size()) {
            case 2 -> List.of(all.getMin(), all.getSum(), all.getCount());
            case 3 ->
                List.of(Collections.max(rows.stream().map(row -> "t" + row.n).toList()), all.getSum());
            default -> List.of(all.getSum());
        };
    }

    /** Some folds stay behind, as if the others had forked. */
    private void restart(Random random) {
        Bytes checkpoint = shard.checkpoint();
        int left = random.nextInt(10);
        live.stream().filter(query -> query.key % 10 == left).forEach(query -> graph.end(query.registered.id(), 0));
        live.removeIf(query -> query.key % 10 == left);
        shard = Engine.newShard(LANE);
        live.forEach(this::follow);
        shard.restore(checkpoint);
    }
}
