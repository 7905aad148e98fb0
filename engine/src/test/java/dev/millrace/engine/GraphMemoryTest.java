package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableChange;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Plain sets of queries that must neither fill a graph's heap nor break it. */
final class GraphMemoryTest {
    private static final long START = 1_000_000;
    private static final long MB = 1 << 20;
    private static final String SECONDS = " FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) ";
    private static final Schema LIMITS = ((Statement.CreateStream) SqlCompiler.compile(
                            "CREATE TABLE limits (id BIGINT PRIMARY KEY, low BIGINT, high BIGINT)", name -> null)
                    .get(0))
            .schema();

    private final MegaGraph graph = Engine.newGraph(1);
    private Table limits = Table.empty(LIMITS);
    private long nextId;

    @Test
    void aFaultInAJoinsKeyIsCountedAfterALooserThresholdHasGone() {
        TestStream stream = TestStream.of(0, "meter VARCHAR, kw BIGINT");
        String select = "SELECT MAX(low)" + SECONDS
                + "LEFT JOIN limits ON id = CAST(meter AS BIGINT) WHERE kw > %d GROUP BY window_end";
        RegisteredQuery looser = add(stream, select.formatted(5));
        RegisteredQuery tighter = add(stream, select.formatted(10));
        fold(stream, tighter, START, 1, row -> new Object[] {"1", 20L});
        graph.end(looser.id(), START + 1_000);
        graph.forgetEndedBy(START + 2_000);

        WindowShard shard = Engine.newShard(tighter.lane());
        shard.add(tighter);
        shard.merge(tighter.lane().epochEnd(START + 2_000), fold(stream, tighter, START + 2_000, 1, row ->
                new Object[] {"n/a", 20L}));
        shard.advanceTo(START + 3_000);

        assertThat(shard.arithmeticFaults()).isEqualTo(Map.of(tighter.id(), 1L));
    }

    @Test
    void thousandsOfAlertsCanEachJoinTheirOwnRow() {
        int feeders = 2_000;
        TestStream stream = TestStream.of(0, "feeder BIGINT, kw BIGINT, name VARCHAR");
        Statement.WriteRows write = (Statement.WriteRows) SqlCompiler.compile(
                        LongStream.range(0, feeders)
                                .mapToObj(id -> "(%d, 0, %d)".formatted(id, id))
                                .collect(Collectors.joining(",", "INSERT INTO limits VALUES ", "")),
                        name -> LIMITS)
                .get(0);
        limits = limits.with(new TableChange(0, write.rows(), new int[0], write.kept()));
        List<RegisteredQuery> alerts = LongStream.range(0, feeders)
                .mapToObj(id -> add(
                        stream,
                        "SELECT kw, name FROM s JOIN limits ON id = %d WHERE feeder = %d AND kw NOT BETWEEN low AND high"
                                .formatted(id, id)))
                .toList();
        WindowShard shard = Engine.newShard(alerts.get(0).lane());
        alerts.forEach(shard::add);

        shard.merge(alerts.get(0).lane().epochEnd(START), fold(stream, alerts.get(0), START, 2 * feeders, row ->
                new Object[] {row % feeders, row % 7 == 0 ? null : row, "m" + row}));
        Map<Long, List<Window>> results = new HashMap<>();
        Window.collect(shard.advanceTo(START + 1_000), results);

        assertThat(results)
                .isEqualTo(LongStream.range(feeders, 2L * feeders)
                        .filter(row -> row % 7 != 0)
                        .boxed()
                        .collect(Collectors.toMap(
                                row -> row % feeders,
                                row -> List.of(new Window(START + 1, List.of(List.of(row, "m" + row)))))));
        assertThat(RetainedBytesTest.heapBytesOf(graph)).isLessThan(20 * MB);
    }

    @Test
    void wideRangesAreNotCopiedToAGridThatWasMadeForNarrowOnes() {
        TestStream stream = TestStream.of(0, "meter BIGINT, kw BIGINT");
        String select = "SELECT SUM(kw)" + SECONDS + "WHERE meter BETWEEN %d AND %d GROUP BY window_end";
        List<RegisteredQuery> sums = LongStream.range(0, 2 * 1_900)
                .mapToObj(n ->
                        add(stream, select.formatted(n / 2 * 100 - n % 2 * 60_000, n / 2 * 100 + 99 + n % 2 * 60_000)))
                .toList();

        for (int request = 0; request < 40; request++) {
            long first = 50L * request;
            fold(stream, sums.get(0), START, 50, row -> new Object[] {(first + row) * 7919 % 190_000, 1L});
        }

        assertThat(RetainedBytesTest.heapBytesOf(graph)).isLessThan(20 * MB);
    }

    @Test
    void textFiltersOnManyStreamsShareOneAllowance() {
        for (int id = 0; id < 600; id++) {
            TestStream stream = TestStream.of(id, "meter VARCHAR");
            RegisteredQuery alert = add(stream, "SELECT meter FROM s WHERE meter = 'main'");
            fold(stream, alert, START, 100, row -> new Object[] {stream.id() + "-" + row});
        }

        assertThat(RetainedBytesTest.heapBytesOf(graph) - graph.retainedBytes()).isLessThan(30 * MB);
        assertThat(graph.retainedBytes()).isLessThan(40 * MB);
    }

    @Test
    void twentyFunctionsOfManyTextsAreAllRemembered() {
        graph.rememberTextsIn(96 * MB);
        TestStream stream = TestStream.of(0, "meter VARCHAR");
        List<RegisteredQuery> alerts = LongStream.range(0, 200)
                .mapToObj(id ->
                        add(stream, "SELECT meter FROM s WHERE LENGTH(meter || '" + id % 20 + "') = " + (50 + id)))
                .toList();
        long work = 0;
        for (int round = 0; round < 6; round++) {
            work = -graph.work();
            fold(stream, alerts.get(0), START, 50_000, row -> new Object[] {"meter-" + row});
            work += graph.work();
        }

        assertThat(work / 50_000).isLessThan(100);
    }

    @Test
    void noStreamKeepsTheJoinedColumnsThatItBorrowed() {
        for (int id = 0; id < 40; id++) {
            TestStream stream = TestStream.of(id, "kw BIGINT, own" + id + " BIGINT");
            List<RegisteredQuery> alerts = LongStream.range(0, id % 2 == 0 ? 60 : 120)
                    .mapToObj(row -> add(
                            stream,
                            "SELECT kw FROM s JOIN limits ON id = " + row + " WHERE kw NOT BETWEEN low AND high"))
                    .toList();
            fold(stream, alerts.get(0), START, 1, row -> new Object[] {1L, 1L});
        }

        assertThat(RetainedBytesTest.heapBytesOf(graph)).isLessThan(30 * MB);
    }

    private RegisteredQuery add(TestStream stream, String select) {
        RegisteredQuery query = stream.query(
                nextId++, START, 1, select, name -> name.key().equals("limits") ? LIMITS : stream.schema());
        graph.add(query);
        return query;
    }

    private Bytes fold(TestStream stream, RegisteredQuery query, long time, int count, LongFunction<Object[]> rows) {
        MegaGraph.Fold fold = graph.open(query.lane(), query.lane().epochEnd(time));
        Bytes encoded = stream.encode(LongStream.range(0, count).mapToObj(rows).toList());
        graph.fold(
                new LoggedRows(stream.id(), stream.schema(), time, 0, encoded, new int[0], 0),
                new Tables(Map.of("limits", limits)),
                List.of(fold));
        return fold.finish().get(0);
    }
}
