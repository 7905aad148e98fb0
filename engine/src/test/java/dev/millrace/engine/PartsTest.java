package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.parts.PartFolder;
import dev.millrace.engine.parts.UnreadRows;
import dev.millrace.engine.table.Tables;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.AlarmAction;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Steps that are worked in parts give what whole steps give, and hold far less. */
final class PartsTest {
    private static final long START = 1_800_000_000_000L;
    private static final long SPAN_BYTES = 20_000;
    private static final String SECONDS = " FROM TUMBLE(s, ts, INTERVAL '1' SECOND) ";
    private static final String INCREASE = "SELECT k, INCREASE(v) AS x" + SECONDS + "GROUP BY window_end, k";

    private static final List<String> QUERIES = List.of(
            INCREASE,
            "SELECT k, MAX(v) AS x" + SECONDS + "GROUP BY window_end, k ORDER BY x DESC, k LIMIT 2",
            "SELECT COUNT(DISTINCT v) AS n, COUNT(*) AS c" + SECONDS + "WHERE k <> 3 GROUP BY window_end",
            "SELECT k, SUM(v) AS x FROM HOP(s, ts, INTERVAL '2' SECOND, INTERVAL '5' SECOND) GROUP BY window_end, k",
            "SELECT k, v, LAG(v) OVER (PARTITION BY k ORDER BY ts) AS was FROM s",
            "SELECT k, COUNT(*) AS c FROM SESSION(s, ts, INTERVAL '0.3' SECOND) GROUP BY window_start, window_end, k",
            "SELECT * FROM s MATCH_RECOGNIZE (PARTITION BY k ORDER BY ts MEASURES A.ts AS began, B.v AS v"
                    + " PATTERN (A B) DEFINE A AS v < 100, B AS v > 800)",
            "ON TUMBLE(s, ts, INTERVAL '1' SECOND) PER k RAISE WHEN AVG(v) > 500 FOR 2 SECONDS");

    private static final List<String> ON_RECORDS = List.of(
            "ON s PER k RAISE WHEN v > 600 FOR 100 MILLISECONDS CLEAR WHEN v < 100",
            "ON s PER k WHERE k <> 3 RAISE WHEN v > 990",
            "ON s PER k TIMED BY accepted_at RAISE WHEN v > 990 CLEAR WHEN v < 5",
            "ON s PER k TIMED BY ts RAISE WHEN SILENT FOR 200 MILLISECONDS",
            "ON s PER v RAISE WHEN SILENT FOR 2 SECONDS");

    /** What the ticks of one step bring. */
    private record Step(long end, List<LoggedRows> batches, List<Consumer<WindowShard>> changes, boolean hasLoss) {}

    static Stream<Integer> seeds() {
        return IntStream.range(0, 20 * (QUERIES.size() + ON_RECORDS.size())).boxed();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theyChangeNoResult(int seed) {
        Random random = new Random(seed);
        random.nextInt();
        TestStream stream = streamOn(random.nextBoolean() ? "ts" : "accepted_at");
        List<String> texts = seed < 20 * QUERIES.size() ? QUERIES : ON_RECORDS;
        RegisteredQuery query = stream.lowestOf(0, START, texts.get(seed % texts.size()));
        List<Step> steps = randomSteps(stream, query, random);
        Run whole = new Run(query);
        Run inParts = new Run(query);

        for (Step step : steps) {
            whole.takeWhole(step);
            inParts.takeInParts(
                    step,
                    step.end < steps.get(steps.size() - 1).end
                            && random.nextInt(4) > 0
                            && query.lane().hasWindows());

            assertThat(inParts.given).as("by %d", step.end - START).isEqualTo(whole.given);
        }
        assertThat(whole.given).hasSizeGreaterThan(2);
        assertThat(inParts.unread.isEmpty()).isTrue();
    }

    @Test
    void aHistoryInAnyOrderTakesAFractionOfTheRoom() {
        TestStream stream = streamOn("ts");
        RegisteredQuery query = stream.lowestOf(0, START, INCREASE);
        List<Object[]> rows = new ArrayList<>();
        for (long row = 0; row < 60_000; row++) {
            rows.add(new Object[] {START - 600_000 + row * 10, row % 20, row});
        }
        for (int order = 0; order < 3; order++) {
            Step step = new Step(
                    query.lane().epochEnd(START),
                    List.of(new LoggedRows(0, stream.schema(), START, 0, stream.encode(rows), new int[0], 0)),
                    List.of(shard -> shard.moveWatermark(0, START + 1, START - 2000)),
                    false);
            Run whole = new Run(query);
            Run inParts = new Run(query);

            whole.takeWhole(step);
            inParts.takeInParts(step, false);

            assertThat(inParts.given).isEqualTo(whole.given).hasSizeGreaterThan(590);
            assertThat(inParts.mostBytes).as("in order %d", order).isLessThan(whole.mostBytes / 10);
            if (order == 0) {
                rows.sort(Comparator.comparingLong(row -> (Long) row[1]));
            } else {
                Collections.shuffle(rows, new Random(1));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"ts, 10", "ts, 0", "accepted_at, 10"})
    void anAlarmOnRecordsKeepsOnlyAFractionOfItsTick(String time, long stepMs) {
        TestStream stream = streamOn("ts");
        RegisteredQuery query =
                stream.lowestOf(0, START, "ON s PER k TIMED BY " + time + " RAISE WHEN v % 997 = 0 REPORT v");
        List<Object[]> rows = new ArrayList<>();
        for (long row = 0; row < 100_000; row++) {
            rows.add(new Object[] {START - 1_000_000 + row * stepMs, row % 20, row});
        }
        Collections.shuffle(rows, new Random(1));
        Step step = new Step(
                query.lane().epochEnd(START),
                List.of(new LoggedRows(0, stream.schema(), START, 0, stream.encode(rows), new int[0], 0)),
                List.of(),
                false);
        Run whole = new Run(query);
        Run inParts = new Run(query);

        whole.takeWhole(step);
        inParts.takeInParts(step, false);

        assertThat(inParts.given).isEqualTo(whole.given).isNotEmpty();
        assertThat(inParts.mostBytes).isLessThan(whole.mostBytes / 10);
    }

    private static TestStream streamOn(String followed) {
        return TestStream.of(
                0, "ts TIMESTAMP, k BIGINT, v BIGINT, WATERMARK FOR ts AS " + followed + " - INTERVAL '4' SECOND");
    }

    private static List<Step> randomSteps(TestStream stream, RegisteredQuery query, Random random) {
        Watermark rule = stream.schema().watermark();
        Holds holds = new Holds();
        List<Step> steps = new ArrayList<>();
        long time = START;
        long offset = 0;
        long watermark = 0;
        long reach = START - 400_000;
        for (int count = 0; count < 25; count++) {
            List<LoggedRows> batches = new ArrayList<>();
            List<Consumer<WindowShard>> changes = new ArrayList<>();
            long acceptedAt = time;
            long end = query.lane().epochEnd(time);
            if (!rule.followsData() && time > holds.lastUntil() && random.nextInt(6) == 0) {
                Holds.Hold hold = new Holds.Hold(time + 1, end + 1000L * random.nextInt(1, 9));
                holds.add(hold);
                changes.add(shard -> shard.hold(0, hold));
            }
            long judgedBy = rule.followsData() ? watermark : rule.behind(holds.clockAt(time));
            reach = rule.followsData() ? reach + random.nextInt(12_000) : time;
            for (int left = random.nextInt(4); left > 0; left--) {
                int size = 1 + random.nextInt(random.nextBoolean() ? 30 : 5000);
                int skip = random.nextInt(size);
                int[] skipped = random.nextInt(3) == 0 ? new int[] {skip, Math.min(size, skip + 2500)} : new int[0];
                List<Object[]> rows = randomRows(size, Math.max(judgedBy, reach - 20_000) - 1500, reach, random);
                batches.add(new LoggedRows(0, stream.schema(), time, offset, stream.encode(rows), skipped, judgedBy));
                offset += size - (skipped.length == 0 ? 0 : skipped[1] - skipped[0]);
            }
            for (long tick : new long[] {time + 1, end}) {
                if (rule.followsData() && random.nextInt(3) == 0) {
                    watermark = Math.max(watermark, reach - rule.delayMs() - (end - tick) * 10);
                    long moved = watermark;
                    changes.add(shard -> shard.moveWatermark(0, tick, moved));
                }
            }
            long marked = reach;
            switch (random.nextInt(16)) {
                case 0 -> changes.add(shard -> shard.markOpenWindows(0, acceptedAt + 1, marked));
                case 1 -> changes.add(shard -> shard.markOpenWindowsLost(0, acceptedAt + 1, marked));
                case 2, 3, 4 -> {
                    if (query.isAlarm()) {
                        AlarmAction clear = new AlarmAction(AlarmAction.Kind.CLEAR, Literals.TRUE, 0);
                        changes.add(shard -> shard.handle(0, acceptedAt + 1, clear));
                    }
                }
                default -> {}
            }
            steps.add(new Step(end, batches, changes, random.nextInt(30) == 0));
            time = end + 1000L * random.nextInt(3);
            if (time > end) {
                steps.add(new Step(time, List.of(), List.of(), false));
            }
        }
        long endsAt = time + 1;
        long last = reach - 5000;
        steps.add(new Step(
                time + 2000,
                List.of(),
                List.of(shard -> {
                    shard.end(0, endsAt);
                    if (rule.followsData()) {
                        shard.moveWatermark(0, endsAt, last + 1000);
                        shard.moveWatermark(0, endsAt + 1, last + 60_000);
                    }
                }),
                false));
        return steps;
    }

    /** Many have equal stamps, and some have none or are far ahead. */
    private static List<Object[]> randomRows(int size, long from, long until, Random random) {
        long[] stamps = random.longs(size, from, until + 1)
                .map(stamp -> stamp / 50 * 50)
                .toArray();
        if (random.nextBoolean()) {
            Arrays.sort(stamps);
        }
        List<Object[]> rows = new ArrayList<>();
        for (long stamp : stamps) {
            Long sent = random.nextInt(200) == 0 ? null : (Long) (random.nextInt(200) == 0 ? 2 * START : stamp);
            rows.add(new Object[] {sent, (long) random.nextInt(12), (long) random.nextInt(1000)});
        }
        return rows;
    }

    private static final class Run {
        final List<String> given = new ArrayList<>();
        final UnreadRows<List<UnreadRows.Batch>> unread = new UnreadRows<>();
        long mostBytes;

        private final Lane lane;
        private final boolean goesByStamp;
        private final MegaGraph graph = Engine.newGraph(1);
        private final WindowShard shard;
        private final PartFolder folder;

        Run(RegisteredQuery query) {
            lane = query.lane();
            goesByStamp = lane.hasWindows()
                    || ((QueryPlan.Alarm) query.wholePlan()).rule().measured() != null;
            shard = Engine.newShard(lane);
            folder = new PartFolder(graph, lane, KeyRange.ALL, 3 * SPAN_BYTES, Long.MAX_VALUE / 4);
            unread.limitSpansTo(SPAN_BYTES);
            graph.add(query);
            shard.add(query);
        }

        void takeWhole(Step step) {
            step.changes.forEach(change -> change.accept(shard));
            for (LoggedRows batch : step.batches) {
                MegaGraph.Fold fold = graph.open(lane, step.end);
                graph.fold(batch, List.of(fold));
                shard.merge(step.end, fold.finish().get(0));
            }
            markLoss(step);
            advance(step);
        }

        void takeInParts(Step step, boolean mayLeave) {
            step.changes.forEach(change -> change.accept(shard));
            if (!step.batches.isEmpty()) {
                unread.beginEpoch(shard, step.end, goesByStamp);
            }
            for (LoggedRows batch : step.batches) {
                List<UnreadRows.Batch> run = List.of(new UnreadRows.Batch(batch, Tables.NONE));
                unread.add(run, run);
            }
            markLoss(step);
            for (List<UnreadRows.Batch> run; (run = unread.next(shard, step.end, mayLeave)) != null; ) {
                unread.read(run, run, folder, shard, step.end);
                mostBytes = Math.max(mostBytes, shard.retainedBytes());
            }
            advance(step);
        }

        private void markLoss(Step step) {
            if (step.hasLoss) {
                shard.markLoss(0, new Gap(step.end - 1, step.end));
            }
        }

        private void advance(Step step) {
            mostBytes = Math.max(mostBytes, shard.retainedBytes());
            ResultBlock block = shard.advanceTo(step.end);
            IntStream.range(0, block.windowCount())
                    .boxed()
                    .sorted(Comparator.comparingLong(window -> block.queryIds()[window]))
                    .forEach(window -> given.add(block.queryIds()[window] + " at " + block.windowEnds()[window] + ": "
                            + block.noteOf(window) + block.rowCounts()[window] + " rows, "
                            + block.rowsOf(window).checksum()));
        }
    }
}
