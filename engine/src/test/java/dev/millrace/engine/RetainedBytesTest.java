package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.measured.TwoClockShard;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.window.WindowLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openjdk.jol.info.GraphStats;

/** What a shard says that it holds is close to what its objects take, and its limits bound every step. */
class RetainedBytesTest {
    private static final long START = 1_000_000;
    private static final int KEYS = 3000;
    private static final int SECONDS = 4;
    private static final TestStream STREAM =
            TestStream.of(0, "k BIGINT, t VARCHAR, v DOUBLE, ts TIMESTAMP, WATERMARK FOR ts AS ts");
    private static final String SLIDING = TestStream.hop(1000, 60_000) + "GROUP BY window_end, ";
    private static final String MEASURED = SLIDING.replace("accepted_at", "ts");

    private static final String PATTERN =
            "SELECT * FROM s MATCH_RECOGNIZE (PARTITION BY %s ORDER BY accepted_at MEASURES %s)";

    private final MegaGraph graph = Engine.newGraph(1);
    private final List<RegisteredQuery> queries = new ArrayList<>();
    private final Random random = new Random(1);
    private long offset;
    private int textLength = 100;

    static List<String> kindsOfState() {
        return List.of(
                "SELECT SUM(v)" + SLIDING + "k HAVING SUM(v) < 0",
                "SELECT COUNT(*)" + SLIDING + "t HAVING COUNT(*) < 0",
                "SELECT MAX(t), LAST_VALUE(t)" + SLIDING + "k HAVING COUNT(*) < 0",
                "SELECT STDDEV(POWER(v, 200))" + SLIDING + "k HAVING COUNT(*) < 0",
                "SELECT COUNT(DISTINCT t)" + SLIDING + "k % 10",
                "SELECT MEDIAN(v)" + SLIDING + "k % 10",
                "SELECT MIN(v)" + MEASURED + "t",
                "ON s PER t RAISE WHEN v > 0 REPORT t AS what",
                "ON s PER k RAISE WHEN v > 0 FOR 1 HOUR",
                "ON s PER k RAISE WHEN v < 0",
                PATTERN.formatted(
                        "k",
                        "AVG(v) AS mean, MAX(t) AS most PATTERN (A+ B) WITHIN INTERVAL '1' HOUR DEFINE B AS v < 0"),
                PATTERN.formatted("t", "v AS v PATTERN (A) DEFINE A AS t < PREV(t, 3) AND v < PREV(v, 50)"),
                "ON s PER k RAISE WHEN SILENT FOR 1 HOUR",
                "ON s PER t RAISE WHEN SILENT FOR 1 HOUR",
                "ON TUMBLE(s, accepted_at, INTERVAL '1' SECOND) PER t RAISE WHEN COUNT(*) > 0");
    }

    @ParameterizedTest
    @MethodSource("kindsOfState")
    void theCountIsNearTheHeap(String text) {
        WindowShard shard = shardOf(List.of(text));
        long before = heapBytesOf(shard);
        for (int second = 0; second < SECONDS; second++) {
            send(shard, second, KEYS);
        }
        WindowShard restored = Engine.newShard(queries.get(0).lane());
        restored.add(queries.get(0));
        restored.restore(shard.checkpoint());
        assertThat((double) restored.retainedBytes() / (heapBytesOf(restored) - before))
                .isBetween(0.8, 1.25);
    }

    @Test
    void manyQueriesOnOneFoldAreGivenUpTogetherAndEarly() {
        List<String> texts = new ArrayList<>(Collections.nCopies(300, "SELECT t FROM s"));
        texts.add("SELECT k FROM s WHERE k = 7");
        WindowShard shard = shardOf(texts);
        shard.limitTo(1 << 30, 1 << 20);
        assertThat(send(shard, 0, KEYS).queryIds()).containsExactly(300);
        assertThat(shard.takeOutgrown()).singleElement().satisfies(outgrowth -> {
            assertThat(outgrowth.cost().queryIds()).hasSize(300);
            assertThat(outgrowth.cost().outputBytes()).isBetween(300L * KEYS * 100, 300L * KEYS * 120);
            assertThat(outgrowth.cost().work()).isLessThan(10L * KEYS);
        });
    }

    @Test
    void oneLargeWindowIsBrokenOffAndNamesItsKeys() {
        WindowShard shard = shardOf(List.of("SELECT t" + SLIDING + "t", "SELECT COUNT(*)" + SLIDING + "k % 2"));
        shard.limitTo(1 << 30, 10_000);
        assertThat(send(shard, 0, KEYS).queryIds()).containsExactly(1);
        assertThat(shard.takeOutgrown()).singleElement().satisfies(outgrowth -> {
            assertThat(outgrowth.cost().outputBytes()).isBetween(10_000L, 11_000L);
            assertThat(outgrowth.keyBounds()).hasSize(7);
        });
    }

    @Test
    void aWatermarkThatClosesManyWindowsStopsAtTheLimit() {
        WindowShard shard = shardOf(List.of("SELECT k" + MEASURED + "k"));
        shard.limitTo(1 << 30, 100_000);
        send(shard, 0, KEYS);
        shard.moveWatermark(0, START + 1200, START + 100_000);
        assertThat(shard.advanceTo(START + 1200).windowCount()).isZero();
        assertThat(shard.takeOutgrown())
                .singleElement()
                .satisfies(
                        outgrowth -> assertThat(outgrowth.cost().outputBytes()).isLessThan(200_000));
        assertThat(shard.retainedBytes()).isZero();
    }

    @Test
    void alarmsThatShareAFoldStopGrowingAtTheLimit() {
        WindowShard shard = shardOf(Collections.nCopies(100, "ON s PER t RAISE WHEN v > 0"));
        shard.limitTo(4 << 20, 1 << 30);
        assertThat(send(shard, 0, KEYS).windowCount()).isZero();
        assertThat(shard.takeOutgrown())
                .singleElement()
                .satisfies(
                        outgrowth -> assertThat(outgrowth.cost().stateBytes()).isLessThan(8 << 20));
    }

    /** Shedding the costly one makes room again, but only after the other has been denied its readings. */
    @ParameterizedTest
    @ValueSource(ints = {300_000, 400_000, 500_000, 600_000, 1 << 20})
    void anAlarmThatWasDeniedReadingsNeverGoesOn(int mostStateBytes) {
        WindowShard shard = shardOf(List.of(
                "ON s PER k RAISE WHEN k < 1024 OR LPAD(t, 30000, t) LIKE '%y%' FOR 1 HOUR REPORT k AS key",
                "ON s PER k RAISE WHEN k >= 1024 AND t <> '' FOR 1 HOUR REPORT k AS key"));
        shard.limitTo(mostStateBytes, 1 << 30);
        shard.limitWork(5_000_000, queryId -> false);
        send(shard, 0, KEYS);
        boolean isShed = shard.takeOutgrown().stream()
                .flatMapToLong(outgrowth -> LongStream.of(outgrowth.cost().queryIds()))
                .anyMatch(id -> id == 1);

        shard.limitTo(1 << 30, 1 << 30);
        assertThat(shard.advanceTo(START + 7_200_000).rowCounts())
                .isEqualTo(isShed ? new int[0] : new int[] {KEYS - 1024});
    }

    @Test
    void alarmsWhoseReadingsCountAreShedBeforeTheyJudgeABurst() {
        List<String> texts = new ArrayList<>(Collections.nCopies(100, "ON s PER k RAISE WHEN v > 2"));
        texts.add("ON s PER k WHERE k = 7 RAISE WHEN v > 0");
        WindowShard shard = shardOf(texts);
        shard.limitTo(1 << 30, 1 << 20);
        shard.countReadingsAsOutput(true, 1);
        assertThat(send(shard, 0, KEYS).queryIds()).containsExactly(100);
        assertThat(shard.takeOutgrown()).singleElement().satisfies(outgrowth -> {
            assertThat(outgrowth.cost().queryIds()).hasSize(100);
            assertThat(outgrowth.cost().work()).isLessThan(KEYS);
        });
    }

    @Test
    void longTextsLeaveNothingBehindOnceTheirWindowsHaveClosed() {
        String second = TestStream.hop(1000, 2000) + "GROUP BY window_end, ";
        WindowShard shard = shardOf(List.of(
                "SELECT UPPER(t) AS u, MAX(t) AS m" + second + "t",
                "SELECT COUNT(DISTINCT t)" + second + "k",
                "ON TUMBLE(s, accepted_at, INTERVAL '1' SECOND) PER t RAISE WHEN COUNT(*) > 5"));
        textLength = 100_000;
        send(shard, 0, 100);
        send(shard, 1, 100);
        shard.advanceTo(START + 10_000);
        assertThat(heapBytesOf(shard)).isLessThan(1 << 20);
    }

    @Test
    void fixedLimitsHoldOnlyUnderTheOldRules() {
        for (long changeAt : new long[] {START + 999, START + 1000}) {
            WindowShard shard = new TwoClockShard(Lane.WHOLE_SECONDS, KeyRange.ALL, new WindowLimits(5, 10, 20));
            shard.changeRulesAt(Edition.SECOND, changeAt);
            shard.limitTo(1 << 30, 1 << 30);
            if (queries.isEmpty()) {
                shardOf(List.of("SELECT k" + SLIDING + "k"));
            }
            shard.add(queries.get(0));
            boolean oldRules = changeAt == START + 1000;
            assertThat(send(shard, 0, KEYS).windowCount()).isEqualTo(oldRules ? 0 : 1);
            assertThat(shard.stops()).hasSize(oldRules ? 1 : 0);
        }
    }

    private WindowShard shardOf(List<String> texts) {
        texts.forEach(text -> queries.add(STREAM.query(queries.size(), START, 1, text)));
        WindowShard shard = Engine.newShard(queries.get(0).lane());
        queries.forEach(graph::add);
        queries.forEach(shard::add);
        return shard;
    }

    /** One record of each key. */
    private ResultBlock send(WindowShard shard, int second, int keys) {
        long time = START + 1000L * second;
        Lane lane = queries.get(0).lane();
        List<Object[]> rows = LongStream.range(0, keys)
                .mapToObj(key ->
                        new Object[] {key, "0".repeat(textLength - 4) + (1000 + key), random.nextDouble(), time})
                .toList();
        MegaGraph.Fold fold = graph.open(lane, lane.epochEnd(time));
        graph.fold(new LoggedRows(0, STREAM.schema(), time, offset, STREAM.encode(rows), new int[0], 0), List.of(fold));
        offset += keys;
        shard.merge(lane.epochEnd(time), fold.finish().get(0));
        return shard.advanceTo(time + 1000);
    }

    static long heapBytesOf(Object root) {
        // Records and lambdas hide their fields otherwise.
        System.setProperty("jol.magicFieldOffset", "true");
        System.setProperty("jol.skipDynamicAttach", "true");
        System.setProperty("jol.skipHotspotSAAttach", "true");
        return GraphStats.parseInstance(root).totalSize();
    }
}
