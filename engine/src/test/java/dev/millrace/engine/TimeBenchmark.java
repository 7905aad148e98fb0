package dev.millrace.engine;

import dev.millrace.engine.time.DataClock;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Stamps;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.Bytes;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * 10,000 queries of each kind of time, one for each feeder, through the whole engine on one thread. It reports that
 * thread's CPU time. The arguments name kinds; with none, all run. The command is in docs/engine-performance.md.
 */
public final class TimeBenchmark {
    private static final int QUERIES = 10_000;
    private static final int PARTITIONS = 8;
    private static final int TICK_MS = 20;
    private static final int ROWS_PER_TICK = 20_000;
    private static final int WARMUP_SECONDS = 14;
    private static final int MEASURED_SECONDS = 10;
    private static final long START = 1_800_000_000_000L;
    private static final String HOP = "INTERVAL '1 s', INTERVAL '10 s'";
    private static final String PARIS_DAY = "INTERVAL '1' DAY, 'Europe/Paris'";
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** @param follows what the watermark is 2 s behind */
    private record Kind(String name, String follows, String source) {}

    private static final List<Kind> KINDS = List.of(
            new Kind("arrival", "accepted_at", "HOP(s, accepted_at, " + HOP + ")"),
            new Kind("gap", "accepted_at", "HOP(s, accepted_at, " + HOP + ")"),
            new Kind("offset", "accepted_at", "HOP(s, accepted_at, INTERVAL '2 s', INTERVAL '10 s', INTERVAL '1 s')"),
            new Kind("zone", "accepted_at", "TUMBLE(s, accepted_at, " + PARIS_DAY + ")"),
            new Kind("clock", "accepted_at", "HOP(s, ts, " + HOP + ")"),
            new Kind("data", "ts", "HOP(s, ts, " + HOP + ")"),
            new Kind("clock-zone", "accepted_at", "TUMBLE(s, ts, " + PARIS_DAY + ")"),
            new Kind("late", "accepted_at", "TUMBLE(s_late, accepted_at, INTERVAL '1 s')"));

    private final Kind kind;
    private final TestStream stream;
    private final Random random = new Random(1);
    private final MegaGraph graph = Engine.newGraph(PARTITIONS);
    private final List<WindowShard> shards = new ArrayList<>();
    private final Lane lane;
    private final DataClock clock;
    private MegaGraph.Fold fold;
    private long now = START;
    private long entryNanos;
    private long foldNanos;
    private long shardNanos;
    private long windows;

    private TimeBenchmark(Kind kind) {
        this.kind = kind;
        stream = TestStream.of(
                0, "ts TIMESTAMP, feeder_id INT, kw DOUBLE, WATERMARK FOR ts AS " + kind.follows + " - INTERVAL '2 s'");
        clock = new DataClock(stream.schema().watermark());
        List<RegisteredQuery> queries = IntStream.range(0, QUERIES)
                .mapToObj(id -> stream.query(
                        id,
                        START,
                        PARTITIONS,
                        "SELECT AVG(kw) FROM " + kind.source + " WHERE feeder_id = " + id + " GROUP BY window_end"))
                .toList();
        lane = queries.get(0).lane();
        IntStream.range(0, PARTITIONS).forEach(partition -> shards.add(Engine.newShard(lane)));
        queries.forEach(graph::add);
        queries.forEach(query -> shards.get(query.partition()).add(query));
        fold = graph.open(lane, lane.epochEnd(now + TICK_MS - 1));
    }

    public static void main(String[] names) {
        KINDS.stream()
                .filter(kind -> names.length == 0 || List.of(names).contains(kind.name))
                .forEach(kind -> new TimeBenchmark(kind).run());
    }

    private void run() {
        runFor(WARMUP_SECONDS);
        entryNanos = foldNanos = shardNanos = windows = 0;
        runFor(MEASURED_SECONDS);
        double records = 1000.0 / TICK_MS * ROWS_PER_TICK * MEASURED_SECONDS;
        System.out.printf(
                "%-10s %-13s %6.1f ns a record (fold %.1f, shards %.1f), and %.1f at the entry; %d windows a second%n",
                kind.name,
                lane,
                (foldNanos + shardNanos) / records,
                foldNanos / records,
                shardNanos / records,
                entryNanos / records,
                windows / MEASURED_SECONDS);
    }

    private void runFor(int seconds) {
        for (long end = now + 1000L * seconds; now < end; ) {
            now += TICK_MS;
            tick(new EncodedRows(
                    stream.encode(
                            Stream.generate(this::reading).limit(ROWS_PER_TICK).toList()),
                    ROWS_PER_TICK));
        }
    }

    /** Up to 1.5 s old, or one time in a hundred too old. */
    private Object[] reading() {
        long age = random.nextInt(100) == 0 ? 60_000 : random.nextInt(1_500);
        return new Object[] {now - age, (long) random.nextInt(QUERIES), random.nextInt(5_000) / 1000.0};
    }

    private void tick(EncodedRows rows) {
        long started = THREADS.getCurrentThreadCpuTime();
        long watermark = kind.follows.equals("ts") ? clock.watermark() : now - 1 - 2_000;
        Stamps stamps = Stamps.of(stream.schema(), rows);
        Optional.ofNullable(stamps.summarize(now - 1)).ifPresent(summary -> clock.observe(summary, now));
        Invariants.check(stamps.countLate(now - 1, watermark) < ROWS_PER_TICK / 50, "few rows are late");
        long entered = THREADS.getCurrentThreadCpuTime();
        graph.fold(new LoggedRows(0, stream.schema(), now - 1, 0, rows.bytes(), new int[0], watermark), List.of(fold));
        List<Bytes> partials = lane.epochEnd(now - 1) == now ? fold.finish() : List.of();
        long folded = THREADS.getCurrentThreadCpuTime();
        if (clock.tick(now - 1)) {
            shards.forEach(shard -> shard.moveWatermark(0, now, clock.watermark()));
        }
        if (!partials.isEmpty()) {
            close(partials);
        }
        entryNanos += entered - started;
        foldNanos += folded - entered;
        shardNanos += THREADS.getCurrentThreadCpuTime() - folded;
    }

    private void close(List<Bytes> partials) {
        for (int partition = 0; partition < PARTITIONS; partition++) {
            WindowShard shard = shards.get(partition);
            if (kind.name.equals("gap")) {
                shard.gap(new Gap(now - 1_001, now));
            }
            shard.merge(now, partials.get(partition));
            windows += shard.advanceTo(now).windowCount();
        }
        fold = graph.open(lane, lane.epochEnd(now + TICK_MS - 1));
    }
}
