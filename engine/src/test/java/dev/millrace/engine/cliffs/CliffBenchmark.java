package dev.millrace.engine.cliffs;

import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.WindowShard;
import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.Evaluator;
import dev.millrace.engine.table.Joins;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.MillraceException;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.RowScope;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times each {@link Rule} as 10,000 queries, through the whole engine on one thread, in that thread's CPU time. The arguments are parts of
 * the rules to run; with none, all run. A slow rule is given fewer records, so each takes a few seconds at most. The command and the
 * figures are in docs/engine-performance.md.
 */
public final class CliffBenchmark {
    private static final int PARTITIONS = 8;
    private static final int TICK_MS = 50;
    private static final int TICKS_IN_A_SECOND = 1000 / TICK_MS;
    private static final int BATCH_ROWS = 4000;
    private static final int SECONDS = 12;
    private static final int FEWEST_SECONDS = 3;
    private static final long NANOS_FOR_A_SECOND = 300_000_000;
    private static final long NANOS_FOR_A_RULE = 2_500_000_000L;
    private static final int SAMPLED_ROWS = 500;
    private static final int SAMPLE_GAP = 7;
    private static final long START = 1_800_000_000_000L;

    private record Second(long rows, long foldNanos, long shardNanos) {
        double nanosForARow() {
            return (double) (foldNanos + shardNanos) / rows;
        }
    }

    private final List<Bytes> batches;
    private final Tables tables;
    private final MegaGraph graph = Engine.newGraph(PARTITIONS);
    private final Map<Lane, List<WindowShard>> shards = new EnumMap<>(Lane.class);
    private final Map<Lane, MegaGraph.Fold> folds = new EnumMap<>(Lane.class);
    private int ticks;

    private CliffBenchmark(List<Bytes> batches, Tables tables) {
        this.batches = batches;
        this.tables = tables;
    }

    public static void main(String[] parts) {
        List<Bytes> batches = IntStream.rangeClosed(1, SECONDS * TICKS_IN_A_SECOND)
                .parallel()
                .mapToObj(tick -> Readings.draw(BATCH_ROWS, timeOf(tick), new Random(tick)))
                .toList();
        Tables tables = Readings.tables();
        List<Rule> rules = Rule.all();
        var unused = new CliffBenchmark(batches, tables).run(rules.get(0));
        System.out.println("  matches    ns fold  ns shards  ms shards   us add  rule");
        for (Rule rule : rules) {
            if (parts.length == 0 || Stream.of(parts).anyMatch(rule.toString()::contains)) {
                System.out.println(new CliffBenchmark(batches, tables).run(rule) + "  " + rule);
            }
        }
    }

    /** Matches a record; what a record costs to fold, and in the shards; what a second costs in the shards; what a query costs to add. */
    private String run(Rule rule) {
        List<RegisteredQuery> queries;
        try {
            queries = IntStream.range(0, Readings.SITES)
                    .parallel()
                    .mapToObj(index -> compile(rule, index))
                    .toList();
        } catch (MillraceException refused) {
            return refused.toString();
        }
        long began = cpuNanos();
        queries.forEach(this::add);
        long addNanos = cpuNanos() - began;
        Second best = runSeconds();
        return "%9.2f %10.0f %10.0f %10.1f %8.1f"
                .formatted(
                        matchesForARecord(queries),
                        (double) best.foldNanos / best.rows,
                        (double) best.shardNanos / best.rows,
                        best.shardNanos / 1e6,
                        addNanos / 1e3 / queries.size());
    }

    private static RegisteredQuery compile(Rule rule, int index) {
        Statement.CreateQuery query = (Statement.CreateQuery)
                SqlCompiler.compile(rule.create(index), Readings::schemaOf).get(0);
        while (query.derived() != null) {
            query = query.derived().subqueries().get(0);
        }
        QueryPlan plan = query.plan();
        byte[] encoded = Codec.of(QueryPlan.class).encode(plan).toArray();
        return new RegisteredQuery(index, 0, Lane.of(plan), Engine.partitionOf(plan, PARTITIONS), START, encoded);
    }

    private void add(RegisteredQuery query) {
        graph.add(query);
        shards.computeIfAbsent(query.lane(), CliffBenchmark::newShards)
                .get(query.partition())
                .add(query);
    }

    /** Gives the cheaper of the last two, by which time the index has been built and the windows are full. */
    private Second runSeconds() {
        List<Second> seconds = new ArrayList<>();
        long rows = 2;
        long began = cpuNanos();
        while (seconds.size() < FEWEST_SECONDS || (seconds.size() < SECONDS && cpuNanos() - began < NANOS_FOR_A_RULE)) {
            Second second = runSecond((int) rows);
            seconds.add(second);
            long affordable = rows * NANOS_FOR_A_SECOND / (second.foldNanos + second.shardNanos);
            rows = Math.min(BATCH_ROWS, Math.max(rows, affordable));
        }
        Second last = seconds.get(seconds.size() - 1);
        Second before = seconds.get(seconds.size() - 2);
        return last.nanosForARow() < before.nanosForARow() ? last : before;
    }

    private Second runSecond(int rowsInATick) {
        long began = cpuNanos();
        long shardNanos = 0;
        for (int tick = 0; tick < TICKS_IN_A_SECOND; tick++) {
            Bytes rows = batches.get(ticks++);
            long acceptedAt = timeOf(ticks) - 1;
            shards.keySet()
                    .forEach(lane -> folds.computeIfAbsent(lane, none -> graph.open(lane, lane.epochEnd(acceptedAt))));
            graph.fold(
                    new LoggedRows(
                            0,
                            Readings.STREAM,
                            acceptedAt,
                            (long) ticks * BATCH_ROWS,
                            rows,
                            rowsInATick < BATCH_ROWS ? new int[] {rowsInATick, BATCH_ROWS} : new int[0],
                            acceptedAt - Readings.WATERMARK_DELAY_MS),
                    tables,
                    List.copyOf(folds.values()));
            for (Lane lane : shards.keySet()) {
                shardNanos += lane.epochEnd(acceptedAt) <= acceptedAt + 1 ? close(lane, acceptedAt + 1) : 0;
            }
        }
        return new Second((long) rowsInATick * TICKS_IN_A_SECOND, cpuNanos() - began - shardNanos, shardNanos);
    }

    /** Returns the time that the shards took. */
    private long close(Lane lane, long epochEnd) {
        List<Bytes> partials = folds.remove(lane).finish();
        long began = cpuNanos();
        for (int partition = 0; partition < PARTITIONS; partition++) {
            WindowShard shard = shards.get(lane).get(partition);
            shard.merge(epochEnd, partials.get(partition));
            shard.advanceTo(epochEnd);
        }
        return cpuNanos() - began;
    }

    /** In a sample of the records and of the queries. */
    private double matchesForARecord(List<RegisteredQuery> queries) {
        ColumnBatch batch = new ColumnBatch(Readings.STREAM.types());
        boolean[] wanted = new boolean[batch.columnCount()];
        Arrays.fill(wanted, true);
        RowsReader reader = new RowsReader(Readings.STREAM.types());
        reader.reset(batches.get(0));
        reader.next(batch, wanted);
        Joins joins = new Joins(new Effort());
        List<Expr> filters = IntStream.range(0, queries.size() / SAMPLE_GAP)
                .mapToObj(index ->
                        RowScope.unwrap(queries.get(index * SAMPLE_GAP).plan().filter()))
                .map(joins::acquire)
                .toList();
        int[] rows = IntStream.range(0, SAMPLED_ROWS).toArray();
        joins.fill(batch, rows, SAMPLED_ROWS, tables, START);
        Evaluator evaluator = new Evaluator(new Effort());
        int[] passed = new int[SAMPLED_ROWS];
        long matches = filters.stream()
                .mapToLong(filter -> evaluator.filter(filter, batch, rows, SAMPLED_ROWS, passed))
                .sum();
        return (double) matches * SAMPLE_GAP / SAMPLED_ROWS;
    }

    private static List<WindowShard> newShards(Lane lane) {
        List<WindowShard> made =
                Stream.generate(() -> Engine.newShard(lane)).limit(PARTITIONS).toList();
        made.forEach(shard -> shard.limitTo(Runtime.getRuntime().maxMemory(), 1 << 30));
        return made;
    }

    private static long timeOf(int tick) {
        return START + (long) tick * TICK_MS;
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
