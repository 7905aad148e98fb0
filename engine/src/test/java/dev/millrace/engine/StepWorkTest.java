package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableChange;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.Schema;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever a query makes its shard do, a step ends within its limits. The query is shed, and its neighbour's results are whole. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StepWorkTest {
    private static final long START = 1_000_000;
    private static final long DAY = 86_400_000;
    private static final long WORK = 5_000_000;
    private static final TestStream STREAM =
            TestStream.of(0, "k BIGINT, t VARCHAR, ts TIMESTAMP, WATERMARK FOR ts AS ts");
    private static final Schema TABLE = ((Statement.CreateStream)
                    SqlCompiler.compile("CREATE TABLE n (n BIGINT PRIMARY KEY, v INT)", name -> null)
                            .get(0))
            .schema();
    private static final String BY_KEY = TestStream.hop(1000, 1000) + "GROUP BY window_end, k ";
    private static final String SECONDS = "ON TUMBLE(s, accepted_at, INTERVAL '1' SECOND) PER k ";

    private final MegaGraph graph = Engine.newGraph(1);
    private final List<RegisteredQuery> queries = new ArrayList<>();
    private String text = "abababab";

    static List<String> costlyExpressions() {
        return List.of(
                "SELECT k" + BY_KEY + "HAVING " + costly("MAX(t)"),
                "SELECT k, " + costly("MAX(t)") + " AS c" + BY_KEY,
                "SELECT k" + BY_KEY + "ORDER BY " + costly("MAX(t)") + " LIMIT 1",
                "ON s PER k RAISE WHEN " + costly("t"),
                "ON s PER k RAISE WHEN k >= 0 REPORT " + costly("t") + " AS c",
                "ON s PER t RAISE WHEN k = 0 CLEAR WHEN " + costly("t"),
                SECONDS + "RAISE WHEN " + costly("MAX(t)"));
    }

    static List<String> largeValues() {
        return List.of(
                "SELECT k" + BY_KEY + "ORDER BY LPAD(CAST(k AS VARCHAR), 65000, '0')",
                "ON s PER k RAISE WHEN k >= 0 FOR 1 HOUR REPORT " + list(200, n -> "RPAD(t, 65000) AS c" + n),
                "ON s PER k RAISE WHEN k >= 0 REPORT " + list(20, n -> "RPAD(t, 6000" + n % 5 + ") AS c" + n));
    }

    static List<String> manyWindows() {
        String measured = "ON TUMBLE(s, ts, INTERVAL '1' SECOND) PER k ";
        return List.of(
                measured + "RAISE WHEN COUNT(*) < 1 AND EXTRACT(HOUR FROM window_end) = 25",
                measured + "RAISE WHEN COUNT(*) < 1 FOR 30 DAY",
                "SELECT k FROM HOP(s, ts, INTERVAL '1' SECOND, INTERVAL '2' HOUR) GROUP BY window_end, k"
                        + " HAVING COUNT(*) < 0");
    }

    @ParameterizedTest
    @MethodSource("costlyExpressions")
    void aCostlyExpressionIsBrokenOffInEveryClause(String greedy) {
        WindowShard shard = shardOf(greedy, neighbourOf(greedy));
        assertOnlyTheFirstIsShed(shard, send(shard, 20_000), 20_000);
    }

    @ParameterizedTest
    @MethodSource("largeValues")
    void whatIsHeldOnTheWayCountsEvenWithNoLimitOnWork(String greedy) {
        WindowShard shard = shardOf(greedy, neighbourOf(greedy));
        shard.limitWork(Long.MAX_VALUE, id -> false);
        ResultBlock block = send(shard, 20_000);
        assertThat(block.queryIds()).containsExactly(1);
        assertThat(shard.takeOutgrown()).singleElement().satisfies(outgrowth -> {
            assertThat(outgrowth.cost().queryIds()).containsExactly(0);
            assertThat(outgrowth.cost().stateBytes()).isLessThan(64 << 20);
        });
    }

    @ParameterizedTest
    @MethodSource("manyWindows")
    void windowsThatGiveNothingCount(String greedy) {
        WindowShard shard = shardOf(greedy, "SELECT k" + BY_KEY.replace("accepted_at", "ts"));
        send(shard, 200);
        shard.moveWatermark(0, START + 1200, START + 365 * DAY);
        assertOnlyTheFirstIsShed(shard, shard.advanceTo(START + 1200), 200);
    }

    @Test
    void aWeekendsShutdownCostsAnAlarmThatCountsNextToNothing() {
        AlarmRig rig = new AlarmRig(
                "k INT, ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND",
                "ON TUMBLE(s, ts, INTERVAL '1' SECOND) PER k RAISE WHEN COUNT(*) < 1 FOR 2 SECONDS");
        rig.shard().limitWork(WORK, id -> false);
        long back = 3 * DAY;
        rig.send(1500, AlarmRig.row(7, START + 1500)).advanceTo(4000);
        rig.shard().markOpenWindows(0, START + 4000, START + back);
        assertThat(rig.changesBy(back + 2000)).isEmpty();
        assertThat(rig.changesBy(back + 3000)).containsExactly("7 raised " + (back + 2000) + " 3000 0");
        assertThat(rig.shard().takeOutgrown()).isEmpty();
    }

    @Test
    void aRaisedKeyThatNoEmptyWindowCanClearSleepsThroughAHole() {
        WindowShard shard = shardOf(
                "ON TUMBLE(s, ts, INTERVAL '1' SECOND) PER k RAISE WHEN MAX(k) >= 0 AND EXTRACT(HOUR FROM window_end) < 24");
        send(shard, 200);
        shard.moveWatermark(0, START + 1200, START + 365 * DAY);
        assertThat(shard.advanceTo(START + 1200).rowCounts()).containsExactly(200);
        assertThat(shard.takeOutgrown()).isEmpty();
    }

    @Test
    void aWideRowIsBrokenOffBetweenItsColumns() {
        text = "x".repeat(3_000_000);
        WindowShard shard = shardOf("SELECT " + list(200, n -> "MAX(t) AS c" + n) + BY_KEY);
        send(shard, 1);
        assertThat(shard.takeOutgrown())
                .singleElement()
                .satisfies(
                        outgrowth -> assertThat(outgrowth.cost().outputBytes()).isLessThan(8 << 20));
    }

    @Test
    void longTextsThatNeedNotBeKeptShedNothing() {
        String nested = "t";
        for (int depth = 0; depth < 20; depth++) {
            nested = "REPLACE(RPAD(MAX(t), 6500), 'c', " + nested.replaceAll("^t$", "MAX(t)") + ")";
        }
        WindowShard shard = shardOf(
                "SELECT k" + BY_KEY + "ORDER BY LPAD(CAST(k AS VARCHAR), 65000, '0') DESC LIMIT 2",
                "SELECT k" + BY_KEY + "HAVING " + nested + " = 'x' OR k = 3",
                SECONDS + "RAISE WHEN " + nested + " = 'x' OR k = 5");
        shard.limitWork(Long.MAX_VALUE, id -> false);
        Map<Long, List<Window>> windows = new HashMap<>();
        Window.collect(send(shard, 400), windows);
        assertThat(shard.takeOutgrown()).isEmpty();
        assertThat(windows.get(0L).get(0).rows()).containsExactly(List.of(399L), List.of(398L));
        assertThat(windows.get(1L).get(0).rows()).containsExactly(List.of(3L));
        assertThat(windows.get(2L).get(0).rows())
                .singleElement()
                .matches(row -> row.get(0).equals(5L));
    }

    @Test
    void manyQueriesThatAreEachWithinTheLimitDoNotAddUp() {
        List<String> texts = new ArrayList<>(
                Collections.nCopies(300, "SELECT k" + BY_KEY + "HAVING REPEAT(MAX(t), 1000) = 'x' OR k = 0"));
        texts.add("SELECT k" + BY_KEY + "HAVING MAX(t) <> 'x' AND k = 0");
        WindowShard shard = shardOf(texts.toArray(String[]::new));
        assertThat(send(shard, 100).queryIds()).contains(300).hasSizeLessThan(60);
    }

    @Test
    void theRowsOfATableThatAnAlarmExpectsCount() {
        WindowShard shard = shardOf("ON s PER k RAISE WHEN SILENT FOR 1 HOUR EXPECTING n WHERE n < 3");
        shard.limitWork(100_000, id -> false);
        Table first = withRows(Table.empty(TABLE), START - 1, 0);
        shard.useTable(new FollowedTable("n", first, List.of(0L)));
        shard.advanceTo(START + 100);
        assertThat(shard.takeOutgrown())
                .as("only the rows that it wants cost much at first")
                .isEmpty();

        shard.useTable(new FollowedTable("n", withRows(first, START + 200, 1), List.of(0L)));
        shard.advanceTo(START + 300);
        assertThat(shard.takeOutgrown()).hasSize(1);
    }

    @Test
    void aStepThatIsCancelledEndsWhateverItsLimit() {
        WindowShard shard = shardOf(costlyExpressions().get(0));
        int[] polls = {0};
        shard.limitWork(Long.MAX_VALUE, id -> ++polls[0] > 20);
        assertThat(send(shard, 20_000).windowCount()).isZero();
        assertThat(shard.takeOutgrown()).hasSize(1);
    }

    @Test
    void aCostlyJoinKeyIsBlamedAndCostsNothingOnceItsQueryHasLeft() {
        shardOf(
                "SELECT k, v FROM s JOIN n ON n.n = REGEXP_COUNT(REPEAT(t, 3000), '(a|b){1,200}c')",
                "SELECT k, v FROM s LEFT JOIN n ON n.n = k + 1");
        graph.limitTo(new FoldLimits(32 << 20, true, 0, FoldLimits.UNTIMED, () -> false));
        assertThat(fold(20_000).overflow().loads())
                .singleElement()
                .satisfies(load -> assertThat(load.queryIds()).containsExactly(0));
        graph.end(0, START);
        assertThat(fold(20_000).overflow()).isNull();
    }

    private static void assertOnlyTheFirstIsShed(WindowShard shard, ResultBlock block, int rows) {
        assertThat(block.queryIds()).containsExactly(1);
        assertThat(block.rowCounts()).containsExactly(rows);
        assertThat(shard.takeOutgrown()).singleElement().satisfies(outgrowth -> {
            assertThat(outgrowth.cost().queryIds()).containsExactly(0);
            assertThat(outgrowth.overwork()).isGreaterThanOrEqualTo(1);
        });
    }

    private static Table withRows(Table table, long time, int value) {
        String sql = "INSERT INTO n VALUES " + list(4000, n -> "(" + n + ", " + value + ")");
        Statement.WriteRows write =
                (Statement.WriteRows) SqlCompiler.compile(sql, name -> TABLE).get(0);
        return table.with(new TableChange(time, write.rows(), new int[0], write.kept()));
    }

    private static String costly(String value) {
        return "REPEAT(" + value + ", 3000) ~ '(a|b){1,200}c'";
    }

    /** It gives a row for each key, by way of the same evaluator. */
    private static String neighbourOf(String greedy) {
        return greedy.startsWith("ON s") ? "ON s PER k RAISE WHEN k + 1 > 0" : "SELECT k + 1 AS c" + BY_KEY;
    }

    private static String list(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(", "));
    }

    private WindowShard shardOf(String... texts) {
        Arrays.stream(texts)
                .forEach(sql -> queries.add(STREAM.query(
                        queries.size(), START, 1, sql, name -> name.key().equals("n") ? TABLE : STREAM.schema())));
        WindowShard shard = Engine.newShard(queries.get(0).lane());
        shard.limitTo(16 << 20, 4 << 20);
        shard.limitWork(WORK, id -> false);
        queries.forEach(graph::add);
        queries.forEach(shard::add);
        return shard;
    }

    /** One record of each key. */
    private MegaGraph.Fold fold(int keys) {
        Lane lane = queries.get(0).lane();
        List<Object[]> rows = LongStream.range(0, keys)
                .mapToObj(key -> new Object[] {key, text, START})
                .toList();
        MegaGraph.Fold fold = graph.open(lane, lane.epochEnd(START));
        graph.fold(
                new LoggedRows(0, STREAM.schema(), START, 0, STREAM.encode(rows), new int[0], 0),
                new Tables(Map.of("n", Table.empty(TABLE))),
                List.of(fold));
        return fold;
    }

    private ResultBlock send(WindowShard shard, int keys) {
        shard.merge(queries.get(0).lane().epochEnd(START), fold(keys).finish().get(0));
        return shard.advanceTo(START + 1000);
    }
}
