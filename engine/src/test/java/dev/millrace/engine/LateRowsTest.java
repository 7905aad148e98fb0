package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.ResultValues;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each row that a query matches counts in all its windows if none has closed, and is otherwise in its twin. The reference takes one row at
 * a time. The engine gets them with queries that start, take over and end inside epochs, through several graphs, combining and restores.
 */
final class LateRowsTest {
    private static final long HOUR = 3_600_000;
    private static final long START = Instant.parse("2026-06-01T00:00:00Z").toEpochMilli();

    /** The clocks of Paris change within the next few days. */
    private static final long HISTORY = Instant.parse("2025-03-24T00:00:00Z").toEpochMilli();

    private static final List<String> SHORT_WINDOWS = List.of(
            "TUMBLE(s, ts, INTERVAL '1 s')",
            "TUMBLE(s, ts, INTERVAL '3 s')",
            "TUMBLE(s, ts, INTERVAL '600 ms', INTERVAL '200 ms')",
            "TUMBLE(s, ts, INTERVAL '730 ms')",
            "HOP(s, ts, INTERVAL '1 s', INTERVAL '3 s')",
            "HOP(s, ts, INTERVAL '2 s', INTERVAL '3 s')",
            "HOP(s, ts, INTERVAL '2 s', INTERVAL '5 s')",
            "HOP(s, ts, INTERVAL '2 s', INTERVAL '1 s')",
            "CUMULATE(s, ts, INTERVAL '1 s', INTERVAL '4 s')");

    private static final List<String> LONG_WINDOWS = List.of(
            "TUMBLE(s, ts, INTERVAL '1' HOUR)",
            "TUMBLE(s, ts, INTERVAL '1' DAY)",
            "TUMBLE(s, ts, INTERVAL '1' MONTH)",
            "TUMBLE(s, ts, INTERVAL '1' DAY, 'Europe/Paris')",
            "TUMBLE(s, ts, INTERVAL '1' DAY, 'America/Chicago')",
            "TUMBLE(s, ts, INTERVAL '8' HOUR, 'Europe/Paris')",
            "HOP(s, ts, INTERVAL '1' DAY, INTERVAL '2' DAY, 'Europe/Paris')",
            "HOP(s, ts, INTERVAL '2' DAY, INTERVAL '3' DAY, 'Europe/Paris')",
            "HOP(s, ts, INTERVAL '2' DAY, INTERVAL '1' DAY, 'Europe/Paris')",
            "CUMULATE(s, ts, INTERVAL '6' HOUR, INTERVAL '1' DAY, 'Europe/Paris')",
            "CUMULATE(s, ts, INTERVAL '1' DAY, INTERVAL '1' MONTH)");

    enum Kind {
        ON_THE_CLOCK("accepted_at - INTERVAL '1' SECOND", 1),
        ON_A_SHIFTED_CLOCK("accepted_at - INTERVAL '1400 ms'", 1),
        ON_AN_ODD_CLOCK("accepted_at - INTERVAL '617 ms'", 1),
        ON_A_CLOCK_JUST_SHORT_OF_A_SECOND("accepted_at - INTERVAL '983 ms'", 1),
        ON_THE_DATA("ts - INTERVAL '1' SECOND", 1),
        ON_HISTORY("ts - INTERVAL '1' SECOND", 24 * HOUR / 1000);

        private final String watermark;
        private final long speed;

        Kind(String watermark, long speed) {
            this.watermark = watermark;
            this.speed = speed;
        }
    }

    private record Row(@Nullable Long stamp, long key, long value) {}

    /** The tick at {@code acceptedAt + 1} then moves a watermark on the data. */
    private record Batch(long acceptedAt, long watermark, List<Row> rows, long movesTo) {}

    private static final class Query {
        final RegisteredQuery registered;
        final String text;
        final WindowGrid grid;
        final long least;
        final long band;
        final boolean byKey;
        long tellsFrom;
        long endsAt = Long.MAX_VALUE;

        Query(RegisteredQuery registered, String text, long least, long band, boolean byKey) {
            this.registered = registered;
            this.text = text;
            grid = WindowGrid.of(registered.plan());
            this.least = least;
            this.band = band;
            this.byKey = byKey;
        }
    }

    static Stream<Object[]> cases() {
        return Stream.of(Kind.values())
                .flatMap(kind -> LongStream.range(0, 40).mapToObj(seed -> new Object[] {kind, seed}));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void aRowCountsOrIsTold(Kind kind, long seed) {
        Run run = new Run(kind, seed);
        run.generate();
        Lane.ORDINARY.forEach(run::runLane);
        for (Query query : run.queries) {
            long id = query.registered.id();
            assertThat(run.told.getOrDefault(id, Map.of())).as(query.text).isEqualTo(run.expectedNotices(query, false));
            assertThat(run.toldAtTakeOver.getOrDefault(id, Map.of()))
                    .as(query.text)
                    .isEqualTo(
                            query.grid.sizeMs() > query.grid.slideMs() ? run.expectedNotices(query, true) : Map.of());
            if (!query.registered.isAlarm()) {
                assertThat(run.given.getOrDefault(id, Map.of())).as(query.text).isEqualTo(run.expectedWindows(query));
            }
        }
        assertThat(run.told).isNotEmpty();
    }

    private static final class Run {
        final List<Query> queries = new ArrayList<>();
        final Set<List<Long>> twinWindows = new HashSet<>();
        final Map<Long, Map<Long, LateRows>> told = new TreeMap<>();
        final Map<Long, Map<Long, LateRows>> toldAtTakeOver = new TreeMap<>();

        /** By query, window end and key: the count, the sum, and the count in a band. */
        final Map<Long, Map<Long, Map<Long, List<Long>>>> given = new TreeMap<>();

        private final Random random;
        private final Kind kind;
        private final TestStream stream;
        private final Watermark rule;
        private final List<Batch> log = new ArrayList<>();

        /** A third of the runs begin under the rules of release 0.3.0. */
        private final long upgradedAt;

        private long now = START;

        Run(Kind kind, long seed) {
            this.kind = kind;
            random = new Random(seed);
            stream = TestStream.of(0, "ts TIMESTAMP, k BIGINT, v BIGINT, WATERMARK FOR ts AS " + kind.watermark);
            rule = Objects.requireNonNull(stream.schema().watermark());
            upgradedAt = seed % 3 == 0 ? START + 2000 + random.nextInt(3000) : Long.MIN_VALUE;
        }

        void generate() {
            IntStream.range(0, 25).forEach(each -> addQuery());
            long watermark = 0;
            for (int tick = 0; tick < 300; tick++) {
                if (random.nextInt(6) == 0) {
                    addQuery();
                } else if (random.nextInt(12) == 0) {
                    Query victim = queries.get(random.nextInt(queries.size()));
                    victim.endsAt = victim.registered.startsAt() < now ? Math.min(victim.endsAt, now) : victim.endsAt;
                }
                long current = kind == Kind.ON_HISTORY ? HISTORY + (now - START) * kind.speed : now;
                watermark = rule.followsData() ? watermark : rule.behind(now);
                long movesTo = random.nextInt(3) == 0 ? rule.behind(current) : watermark;
                List<Row> rows = Stream.generate(() -> rowAround(current))
                        .limit(random.nextInt(12))
                        .toList();
                log.add(new Batch(now, watermark, rows, movesTo));
                watermark = movesTo;
                now += 1 + (random.nextInt(50) == 0 ? random.nextInt(3000) : random.nextInt(60));
            }
            now = Twin.windowEnd(now) + 2000;
        }

        private Row rowAround(long current) {
            Long stamp = switch (random.nextInt(60)) {
                case 0 -> null;
                case 1 -> Long.valueOf(-1 - random.nextInt(5000));
                case 2 -> Long.valueOf(now + rule.maxAheadMs() + random.nextInt(3));
                default -> Long.valueOf(current - kind.speed * random.nextInt(random.nextBoolean() ? 1000 : 4000));
            };
            return new Row(stamp, random.nextInt(3), random.nextInt(10));
        }

        /** Few thresholds and bands, so that queries share folds, ladders and families. */
        private void addQuery() {
            List<String> windows = kind == Kind.ON_HISTORY ? LONG_WINDOWS : SHORT_WINDOWS;
            long least = 3L * random.nextInt(3);
            long band = 4L + random.nextInt(2);
            boolean byKey = random.nextBoolean();
            String banded = random.nextBoolean() ? "COUNT(*) FILTER (WHERE v > " + band + ")" : null;
            String text = random.nextInt(6) == 0
                    ? "ON s PER k WHERE v >= %d RAISE WHEN v > %d".formatted(least, band)
                    : "SELECT %s AS g, COUNT(*) AS n, SUM(v) AS total, %s AS banded FROM %s WHERE v >= %d GROUP BY window_end%s"
                            .formatted(
                                    byKey ? "k" : "0",
                                    Objects.requireNonNullElse(banded, "COUNT(*)"),
                                    windows.get(random.nextInt(windows.size())),
                                    least,
                                    byKey ? ", k" : "");
            RegisteredQuery created = stream.query(queries.size(), now, 1, text);
            boolean takesOver = !created.isAlarm() && random.nextInt(4) == 0;
            Query query = new Query(
                    new RegisteredQuery(
                            created.id(),
                            0,
                            0,
                            created.lane(),
                            0,
                            now,
                            created.encodedPlan(),
                            takesOver,
                            Long.MIN_VALUE),
                    text,
                    least,
                    banded == null ? -1 : band,
                    byKey);
            query.tellsFrom = takesOver ? now + random.nextInt(3000) : 0;
            queries.add(query);
        }

        Map<Long, LateRows> expectedNotices(Query query, boolean beforeItTookOver) {
            Map<Long, LateRows> notices = new TreeMap<>();
            for (Batch batch : seenBy(query)) {
                for (Row row : batch.rows) {
                    if (row.value >= query.least
                            && batch.acceptedAt >= upgradedAt
                            && (batch.acceptedAt < query.tellsFrom) == beforeItTookOver
                            && isLeftOut(query, batch, row)) {
                        long stamp = Objects.requireNonNullElse(row.stamp, batch.acceptedAt);
                        notices.merge(
                                Math.min(
                                        query.endsAt, Math.max(batch.acceptedAt, query.tellsFrom) / 1000 * 1000 + 1000),
                                new LateRows(1, stamp, stamp + 1),
                                LateRows::plus);
                    }
                }
            }
            return notices;
        }

        Map<Long, Map<Long, List<Long>>> expectedWindows(Query query) {
            Map<Long, Map<Long, List<Long>>> windows = new TreeMap<>();
            long lastEnd = watermarkAt(Math.min(now, query.endsAt));
            for (Batch batch : seenBy(query)) {
                for (Row row : batch.rows) {
                    if (row.value < query.least || row.stamp == null || isLeftOut(query, batch, row)) {
                        continue;
                    }
                    endsHolding(query, row.stamp).stream()
                            .filter(end -> end <= lastEnd)
                            .forEach(end -> windows.computeIfAbsent(end, absent -> new TreeMap<>())
                                    .merge(
                                            query.byKey ? row.key : 0,
                                            List.of(1L, row.value, row.value > query.band ? 1L : 0L),
                                            LateRowsTest::sum));
                }
            }
            return windows;
        }

        private List<Batch> seenBy(Query query) {
            return log.stream()
                    .filter(batch -> query.registered.startsAt() <= batch.acceptedAt && batch.acceptedAt < query.endsAt)
                    .toList();
        }

        private boolean isLeftOut(Query query, Batch batch, Row row) {
            if (row.stamp == null || row.stamp < 0 || row.stamp > batch.acceptedAt + rule.maxAheadMs()) {
                return true;
            } else if (batch.acceptedAt < upgradedAt || query.registered.isAlarm()) {
                return row.stamp < batch.watermark;
            }
            List<Long> ends = endsHolding(query, row.stamp);
            boolean cannotGoBack = query.registered.startsAt() < upgradedAt
                    && query.text.contains("INTERVAL '2' DAY, INTERVAL")
                    && query.grid.firstStartAfter(row.stamp) <= batch.watermark;
            return !ends.isEmpty() && (ends.get(0) <= batch.watermark || cannotGoBack);
        }

        private static List<Long> endsHolding(Query query, long stamp) {
            WindowGrid grid = query.grid;
            return LongStream.iterate(grid.firstEndAfter(stamp), end -> grid.startOf(end) <= stamp, grid::firstEndAfter)
                    .boxed()
                    .toList();
        }

        private long watermarkAt(long time) {
            return rule.followsData()
                    ? log.stream()
                            .filter(batch -> batch.acceptedAt < time)
                            .mapToLong(Batch::movesTo)
                            .max()
                            .orElse(0)
                    : rule.behind(time);
        }

        void runLane(Lane lane) {
            List<Query> own = queries.stream()
                    .filter(query -> query.registered.lane() == lane)
                    .toList();
            List<MegaGraph> graphs = List.of(graphOf(own), graphOf(own));
            List<Query> unended = new ArrayList<>(own);
            WindowShard shard = shardOf(lane, own, 0);
            Map<Long, List<Batch>> epochs = new TreeMap<>();
            log.forEach(batch -> epochs.computeIfAbsent(lane.epochEnd(batch.acceptedAt), end -> new ArrayList<>())
                    .add(batch));
            for (Map.Entry<Long, List<Batch>> epoch : epochs.entrySet()) {
                long epochEnd = epoch.getKey();
                tellEnds(shard, unended, lane.epochStart(epochEnd - 1));
                for (Bytes partial : fold(lane, epochEnd, epoch.getValue(), graphs)) {
                    shard.merge(epochEnd, partial);
                }
                // A change inside an epoch may be told after its partials.
                tellEnds(shard, unended, epochEnd);
                for (Batch batch : rule.followsData() ? epoch.getValue() : List.<Batch>of()) {
                    shard.moveWatermark(0, batch.acceptedAt + 1, batch.movesTo);
                }
                collect(shard.advanceTo(epochEnd));
                if (random.nextInt(10) == 0) {
                    Bytes checkpoint = shard.checkpoint();
                    shard = shardOf(lane, own, epochEnd);
                    shard.restore(checkpoint);
                }
            }
            tellEnds(shard, unended, now);
            if (shard.nextWindowEnd() <= now) {
                collect(shard.advanceTo(now));
            }
        }

        private static void tellEnds(WindowShard shard, List<Query> unended, long through) {
            unended.stream()
                    .filter(query -> query.endsAt <= through)
                    .forEach(query -> shard.end(query.registered.id(), query.endsAt));
            unended.removeIf(query -> query.endsAt <= through);
        }

        private MegaGraph graphOf(List<Query> own) {
            MegaGraph graph = Engine.newGraph(1);
            graph.changeRulesAt(Edition.SEVENTH, upgradedAt);
            own.forEach(query -> graph.add(query.registered));
            own.forEach(query -> graph.takeOver(query.registered.id(), query.tellsFrom));
            own.forEach(query -> graph.end(query.registered.id(), query.endsAt));
            return graph;
        }

        private WindowShard shardOf(Lane lane, List<Query> own, long time) {
            WindowShard shard = Engine.newShard(lane);
            shard.changeRulesAt(Edition.SEVENTH, upgradedAt);
            own.stream().filter(query -> query.endsAt > time).forEach(query -> shard.add(query.registered));
            own.forEach(query -> shard.takeOver(query.registered.id(), query.tellsFrom));
            return shard;
        }

        private List<Bytes> fold(Lane lane, long epochEnd, List<Batch> inOrder, List<MegaGraph> graphs) {
            List<MegaGraph.Fold> folds =
                    graphs.stream().map(graph -> graph.open(lane, epochEnd)).toList();
            List<Batch> batches = new ArrayList<>(inOrder);
            Collections.shuffle(batches, random);
            for (int at = 0; at < batches.size(); at++) {
                Batch batch = batches.get(at);
                int chosen = random.nextInt(graphs.size());
                if (random.nextInt(3) == 0) {
                    graphs.get(chosen)
                            .forgetEndedBy(batches.stream()
                                    .skip(at)
                                    .mapToLong(Batch::acceptedAt)
                                    .min()
                                    .orElseThrow());
                }
                Bytes rows = stream.encode(batch.rows.stream()
                        .map(row -> new Object[] {row.stamp, row.key, row.value})
                        .toList());
                long offset = 100 * (batch.acceptedAt - START);
                graphs.get(chosen)
                        .fold(
                                new LoggedRows(
                                        0,
                                        stream.schema(),
                                        batch.acceptedAt,
                                        offset,
                                        rows,
                                        new int[0],
                                        batch.watermark),
                                List.of(folds.get(chosen)));
            }
            List<Bytes> partials =
                    folds.stream().map(fold -> fold.finish().get(0)).toList();
            return random.nextBoolean() ? partials : DealingTest.throughHands(lane, partials, 2);
        }

        private void collect(ResultBlock block) {
            for (int window = 0; window < block.windowCount(); window++) {
                long id = block.queryIds()[window];
                long end = block.describe(window, 0).end();
                if (Twin.isTwin(id)) {
                    LateRows rows = LateRows.read(block.rowsOf(window));
                    LateRows earlier = LateRows.readEarlier(block.rowsOf(window));
                    assertThat(rows.plus(earlier).count()).isPositive();
                    assertThat(twinWindows.add(List.of(id, end))).isTrue();
                    long at = Math.min(queries.get((int) Twin.queryOf(id)).endsAt, (end + 999) / 1000 * 1000);
                    assertThat(end).isLessThanOrEqualTo(at);
                    note(told, id, at, rows);
                    note(toldAtTakeOver, id, at, earlier);
                } else if (!queries.get((int) id).registered.isAlarm()) {
                    Map<Long, List<Long>> groups = new TreeMap<>();
                    for (ByteReader in = new ByteReader(block.rowsOf(window)); in.remaining() > 0; ) {
                        groups.put(next(in), List.of(next(in), next(in), next(in)));
                    }
                    assertThat(given.computeIfAbsent(id, absent -> new TreeMap<>())
                                    .put(end, groups))
                            .isNull();
                }
            }
        }
    }

    private static void note(Map<Long, Map<Long, LateRows>> byQuery, long twinId, long end, LateRows rows) {
        if (!rows.equals(LateRows.NONE)) {
            byQuery.computeIfAbsent(Twin.queryOf(twinId), absent -> new TreeMap<>())
                    .merge(end, rows, LateRows::plus);
        }
    }

    private static long next(ByteReader in) {
        return (Long) Objects.requireNonNull(ResultValues.read(in));
    }

    private static List<Long> sum(List<Long> one, List<Long> other) {
        return IntStream.range(0, one.size())
                .mapToObj(at -> one.get(at) + other.get(at))
                .toList();
    }
}
