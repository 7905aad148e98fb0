package dev.millrace.engine;

import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.Evaluator;
import dev.millrace.engine.table.Joins;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.RowScope;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The whole engine on one thread: decode, match, fold, merge and windows, with ten queries created and ten dropped each
 * second. The arguments name workloads, or folders of exported ones; with none, all run. {@code -Dpartials=6} splits each epoch as six folding threads would, and {@code -Dbatch} sets the rows of a batch.
 * {@code -Dburst=10000} holds so many queries back, and times their coming after the rest.
 * {@code -Ddelay=1400} puts the windows on measured time, with a watermark so far behind the clock. Rows are then 50 ms old, and up to {@code -Ddisorder} more.
 * The command and the figures are in docs/engine-performance.md.
 */
public final class EngineBenchmark {
    private static final int PARTITIONS = 8;
    private static final int TICK_MS = 20;
    private static final int BATCH_ROWS = Integer.getInteger("batch", 4000);
    private static final int MOST_DISTINCT_ROWS = 4_000_000;
    private static final int SAMPLED_ROWS = 500;
    private static final int WARMUP_SECONDS = Integer.getInteger("warmup", 62);
    private static final int MEASURED_SECONDS = Integer.getInteger("seconds", 20);
    private static final int PARTIALS = Integer.getInteger("partials", 1);
    private static final long FOLD_BYTES = Long.getLong("foldBytes", FoldLimits.NONE.bytes());
    private static final int BURST = Integer.getInteger("burst", 0);
    private static final int BURST_IN_A_TICK = 200;
    private static final long DELAY_MS = Long.getLong("delay", 0);
    private static final int LEAST_AGE_MS = 50;
    private static final int DISORDER_MS = Integer.getInteger("disorder", 0);
    private static final int LULL_MS = 300;
    private static final long START = 1_800_000_000_000L;

    private final Workload workload;
    private final TestStream unstamped;
    private final TestStream stream;
    private final ColumnBatch decoded;
    private final Tables tables;
    private final Random random = new Random(1);
    private final SplittableRandom ages = new SplittableRandom(1);
    private final List<Bytes> batches = new ArrayList<>();
    private final List<RegisteredQuery> queries = new ArrayList<>();
    private final List<MegaGraph> graphs =
            Stream.generate(() -> Engine.newGraph(PARTITIONS)).limit(PARTIALS).toList();
    private final Map<Lane, List<WindowShard>> shards = new EnumMap<>(Lane.class);
    private final Map<Lane, MegaGraph.Fold[]> folds = new EnumMap<>(Lane.class);
    private long now = START;
    private long offset;
    private int churned;
    private Costs costs = new Costs();

    /** Times are in nanoseconds of this thread's CPU time. */
    private static final class Costs {
        long stamping;
        long fold;
        long finish;
        long merge;
        long windows;
        long partialBytes;
        long resultRows;
        final List<Long> bursts = new ArrayList<>();

        /** The share of {@link #closing} that falls at whole seconds, when most windows end. */
        final List<long[]> wholeSeconds = new ArrayList<>();

        double medianBurstMs(int step) {
            return wholeSeconds.stream()
                            .mapToLong(burst -> burst[step])
                            .sorted()
                            .toArray()[wholeSeconds.size() / 2]
                    / 1e6;
        }

        long[] closing() {
            return new long[] {finish, merge, windows};
        }
    }

    private EngineBenchmark(Workload workload) {
        this.workload = workload;
        tables = workload.tables().get();
        unstamped = TestStream.of(0, workload.columns());
        stream = DELAY_MS == 0
                ? unstamped
                : TestStream.of(
                        0,
                        workload.columns()
                                + ", stamp TIMESTAMP, WATERMARK FOR stamp AS accepted_at - INTERVAL '%d ms'"
                                        .formatted(DELAY_MS));
        decoded = new ColumnBatch(stream.schema().types());
        for (int i = 0; i < Math.min(MOST_DISTINCT_ROWS, 4 * workload.recordsPerSecond()) / BATCH_ROWS; i++) {
            batches.add(unstamped.encode(Stream.generate(() -> workload.record().apply(random))
                    .limit(BATCH_ROWS)
                    .toList()));
        }
        for (int i = 0; i < workload.queries(); i++) {
            queries.add(stream.query(
                    i,
                    START,
                    PARTITIONS,
                    DELAY_MS == 0
                            ? workload.select().apply(i, random)
                            : workload.select().apply(i, random).replace(", accepted_at,", ", stamp,"),
                    name -> tables.byName().containsKey(name.key())
                            ? tables.byName().get(name.key()).schema()
                            : stream.schema()));
        }
        for (Lane lane : Lane.ORDINARY) {
            if (!lane.isShifted() || lane == Lane.ofSecondsBehind(DELAY_MS)) {
                shards.put(
                        lane,
                        Stream.generate(() -> newShard(lane)).limit(PARTITIONS).toList());
            }
        }
    }

    public static void main(String[] names) {
        Stream.of(names)
                .filter(name -> name.contains("/"))
                .forEach(folder -> new EngineBenchmark(ExportedWorkload.read(Path.of(folder))).run());
        for (Workload workload : Workload.all()) {
            if (names.length == 0 || List.of(names).contains(workload.name())) {
                new EngineBenchmark(workload).run();
            }
        }
    }

    private void run() {
        List<RegisteredQuery> held = List.copyOf(queries.subList(queries.size() - BURST, queries.size()));
        queries.subList(queries.size() - BURST, queries.size()).clear();
        graphs.forEach(graph -> graph.limitTo(new FoldLimits(FOLD_BYTES, false, 0, FoldLimits.UNTIMED, () -> false)));
        LiveHeap.bytes();
        long heapBefore = LiveHeap.bytes();
        long started = cpuNanos();
        queries.forEach(graphs.get(0)::add);
        long addNanos = cpuNanos() - started;
        long graphBytes = LiveHeap.bytes() - heapBefore;
        graphs.stream().skip(1).forEach(graph -> queries.forEach(graph::add));
        queries.forEach(query -> shardOf(query).add(query));
        runFor(WARMUP_SECONDS);
        LongSummaryStatistics seconds = measure();
        if (!held.isEmpty()) {
            timeBurst(held);
            return;
        }
        double records = (double) workload.recordsPerSecond() * MEASURED_SECONDS;
        double nanos = seconds.getSum() / records;

        Collections.sort(costs.bursts);
        System.out.printf(
                "%-16s %5.1fM/s %6.1f ns ( best second %.1f; fold %.1f, finish %.1f, merge %.1f, windows %.1f); %.1f matches a record; %d rows/s; partials %.1f MB/s;"
                        + " burst %.1f + %.1f + %.1f ms; worst advance %.1f ms; add %d ms; graph %.1f MB; heap %.0f MB, state %.0f MB; %s%n",
                workload.name(),
                1e3 / nanos,
                nanos,
                (double) seconds.getMin() / workload.recordsPerSecond(),
                costs.fold / records,
                costs.finish / records,
                costs.merge / records,
                costs.windows / records,
                matchesForARecord(),
                costs.resultRows / MEASURED_SECONDS,
                costs.partialBytes / 1e6 / MEASURED_SECONDS,
                costs.medianBurstMs(0) / PARTIALS,
                costs.medianBurstMs(1),
                costs.medianBurstMs(2),
                costs.bursts.get(costs.bursts.size() - 1) / 1e6,
                addNanos / 1_000_000,
                graphBytes / 1e6,
                (LiveHeap.bytes() - heapBefore) / 1e6,
                shards.values().stream()
                                .flatMap(List::stream)
                                .mapToLong(WindowShard::retainedBytes)
                                .sum()
                        / 1e6,
                checkpointCost());
    }

    /** A method of its own, by which a profile can leave the warm-up out. */
    private LongSummaryStatistics measure() {
        costs = new Costs();
        LongSummaryStatistics seconds = new LongSummaryStatistics();
        for (int second = 0; second < MEASURED_SECONDS; second++) {
            long started = cpuNanos() - costs.stamping;
            runFor(1);
            seconds.accept(cpuNanos() - costs.stamping - started);
        }
        return seconds;
    }

    private void timeBurst(List<RegisteredQuery> held) {
        long usualFold = costs.fold / (MEASURED_SECONDS * 1000L / TICK_MS);
        long graphNanos = 0;
        long shardNanos = 0;
        long worstFold = 0;
        long moreFold = 0;
        for (int from = 0; from < held.size() + 100 * BURST_IN_A_TICK; from += BURST_IN_A_TICK) {
            int first = queries.size();
            held.stream().skip(from).limit(BURST_IN_A_TICK).forEach(this::registerAgain);
            long started = cpuNanos();
            queries.subList(first, queries.size()).forEach(graphs.get(0)::add);
            long learnt = cpuNanos();
            queries.subList(first, queries.size())
                    .forEach(query -> shardOf(query).add(query));
            graphNanos += learnt - started;
            shardNanos += cpuNanos() - learnt;
            long foldBefore = costs.fold;
            runForMs(TICK_MS);
            worstFold = Math.max(worstFold, costs.fold - foldBefore);
            moreFold += costs.fold - foldBefore - usualFold;
        }
        System.out.printf(
                "%-16s a query costs a graph %.1f µs and a shard %.1f; a tick's fold took %.1f ms before, and then up to %.1f; folding took %d ms more in all%n",
                workload.name(),
                graphNanos / 1e3 / held.size(),
                shardNanos / 1e3 / held.size(),
                usualFold / 1e6,
                worstFold / 1e6,
                moreFold / 1_000_000);
    }

    private RegisteredQuery registerAgain(RegisteredQuery old) {
        queries.add(new RegisteredQuery(queries.size(), 0, old.lane(), old.partition(), now, old.encodedPlan()));
        return queries.get(queries.size() - 1);
    }

    private void runFor(int seconds) {
        runForMs(1000L * seconds);
    }

    private void runForMs(long ms) {
        for (long end = now + ms; now < end; ) {
            if (now % 100 == 40 && workload.queries() >= 100) {
                replaceOneQuery();
            }
            now += TICK_MS;
            foldTick();
            for (Lane lane : shards.keySet()) {
                if (lane.hasSeconds() && now == lane.epochStart(now) + LULL_MS) {
                    prepareWindows(lane);
                }
                if (lane.epochEnd(now - 1) < now + TICK_MS) {
                    long[] before = costs.closing();
                    closeEpoch(lane);
                    if (lane == Lane.ofSecondsBehind(DELAY_MS) && lane.closesAt(lane.epochEnd(now - 1))) {
                        long[] burst = costs.closing();
                        Arrays.setAll(burst, step -> burst[step] - before[step]);
                        costs.wholeSeconds.add(burst);
                    }
                }
            }
            graphs.forEach(graph -> graph.forgetEndedBy(now));
        }
    }

    private void prepareWindows(Lane lane) {
        long started = cpuNanos();
        shards.get(lane).forEach(shard -> shard.prepare(lane.epochEnd(now)));
        costs.windows += cpuNanos() - started;
    }

    private void replaceOneQuery() {
        RegisteredQuery old = queries.get(churned++);
        graphs.forEach(graph -> graph.end(old.id(), now));
        shardOf(old).end(old.id(), now);
        RegisteredQuery query = registerAgain(old);
        graphs.forEach(graph -> graph.add(query));
        shardOf(query).add(query);
    }

    private void foldTick() {
        long started = cpuNanos() - costs.stamping;
        for (int rows = 0; rows < workload.recordsPerSecond() / 1000 * TICK_MS; rows += BATCH_ROWS) {
            int thread = (int) (offset / BATCH_ROWS % PARTIALS);
            List<MegaGraph.Fold> open = new ArrayList<>();
            for (Lane lane : shards.keySet()) {
                open.add(folds.computeIfAbsent(lane, this::openFolds)[thread]);
            }
            Bytes batch = stamped(batches.get((int) (offset / BATCH_ROWS % batches.size())));
            graphs.get(thread)
                    .fold(
                            new LoggedRows(
                                    0,
                                    stream.schema(),
                                    now - 1,
                                    offset,
                                    batch,
                                    new int[0],
                                    DELAY_MS == 0 ? 0 : now - 1 - DELAY_MS),
                            tables,
                            open);
            offset += BATCH_ROWS;
        }
        costs.fold += cpuNanos() - costs.stamping - started;
    }

    /** Its time is not counted. */
    private Bytes stamped(Bytes batch) {
        if (DELAY_MS == 0) {
            return batch;
        }
        long started = cpuNanos();
        List<ColumnType> types = unstamped.schema().types();
        boolean[] wanted = new boolean[types.size()];
        Arrays.fill(wanted, true);
        RowsReader reader = new RowsReader(types);
        RowsWriter writer = new RowsWriter(stream.schema().types());
        for (reader.reset(batch); reader.next(decoded, wanted); writer.write(decoded)) {
            Arrays.setAll(
                    decoded.column(types.size()).longs, row -> now - LEAST_AGE_MS - ages.nextInt(DISORDER_MS + 1));
        }
        Bytes rows = writer.finish().bytes();
        costs.stamping += cpuNanos() - started;
        return rows;
    }

    private MegaGraph.Fold[] openFolds(Lane lane) {
        return graphs.stream()
                .map(graph -> graph.open(lane, lane.epochEnd(now - 1)))
                .toArray(MegaGraph.Fold[]::new);
    }

    private void closeEpoch(Lane lane) {
        for (MegaGraph.Fold fold : folds.remove(lane)) {
            long started = cpuNanos();
            List<Bytes> partials = fold.finish();
            long finished = cpuNanos();
            for (int partition = 0; partition < PARTITIONS; partition++) {
                shards.get(lane).get(partition).merge(lane.epochEnd(now - 1), partials.get(partition));
                costs.partialBytes += partials.get(partition).length();
            }
            costs.finish += finished - started;
            costs.merge += cpuNanos() - finished;
        }
        for (WindowShard shard : shards.get(lane)) {
            long started = cpuNanos();
            ResultBlock block = shard.advanceTo(lane.epochEnd(now - 1));
            long burst = cpuNanos() - started;
            costs.windows += burst;
            costs.bursts.add(burst);
            costs.resultRows += IntStream.of(block.rowCounts()).sum();
        }
    }

    /** How many queries' filters a record passes, in a sample. */
    private double matchesForARecord() {
        List<ColumnType> types = stream.schema().types();
        ColumnBatch batch = new ColumnBatch(types);
        boolean[] wanted = new boolean[types.size()];
        Arrays.fill(wanted, true);
        RowsReader reader = new RowsReader(types);
        reader.reset(stamped(batches.get(0)));
        reader.next(batch, wanted);
        Evaluator evaluator = new Evaluator(new Effort());
        int[] rows = IntStream.range(0, SAMPLED_ROWS).toArray();
        int[] passed = new int[SAMPLED_ROWS];
        long matches = 0;
        Joins joins = new Joins(new Effort());
        for (RegisteredQuery query : queries.subList(0, workload.queries())) {
            Expr filter = joins.acquire(RowScope.unwrap(query.plan().filter()));
            joins.fill(batch, rows, SAMPLED_ROWS, tables, now);
            matches += evaluator.filter(filter, batch, rows, SAMPLED_ROWS, passed);
        }
        return (double) matches / SAMPLED_ROWS;
    }

    /** Of the largest shard, once the code is compiled. */
    private String checkpointCost() {
        WindowShard largest = shards.values().stream()
                .flatMap(List::stream)
                .max(Comparator.comparingInt(shard -> shard.checkpoint().length()))
                .orElseThrow();
        long least = Long.MAX_VALUE;
        int bytes = 0;
        for (int i = 0; i < 3; i++) {
            long started = cpuNanos();
            bytes = largest.checkpoint().length();
            least = Math.min(least, cpuNanos() - started);
        }
        return "checkpoint %.1f ms, %.1f MB".formatted(least / 1e6, bytes / 1e6);
    }

    private WindowShard shardOf(RegisteredQuery query) {
        return shards.get(query.lane()).get(query.partition());
    }

    private static WindowShard newShard(Lane lane) {
        WindowShard shard = Engine.newShard(lane);
        shard.limitTo(Runtime.getRuntime().maxMemory(), 1 << 30);
        return shard;
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
