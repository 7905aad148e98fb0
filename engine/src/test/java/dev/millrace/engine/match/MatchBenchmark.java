package dev.millrace.engine.match;

import dev.millrace.engine.LiveHeap;
import dev.millrace.records.ColumnBatch;
import dev.millrace.sql.plan.Expr;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * The match step alone, on one thread, for 40,000 filters and then with 160,000 near misses more. Every block's rows are new. The
 * arguments name workloads; with none, all run. The command and the figures are in docs/engine-performance.md.
 */
public final class MatchBenchmark implements MatchSink {
    private static final int FILTERS = 40_000;
    private static final int NEAR_MISSES = Integer.getInteger("misses", 160_000);
    private static final int BLOCK_ROWS = Integer.getInteger("rows", ColumnBatch.MAX_ROWS);
    private static final int WARMUP_ROWS = Integer.getInteger("warmup", 2_000_000);
    private static final int MEASURED_ROWS = 500_000;
    private static final int TEMPLATES = 4;

    /** Keeps what is measured from the collector. */
    private final List<Object> kept = new ArrayList<>();

    private long matches;

    private MatchBenchmark() {}

    public static void main(String[] names) {
        for (FilterWorkload workload : FilterWorkload.all()) {
            if (names.length == 0 || List.of(names).contains(workload.name())) {
                String plain = new MatchBenchmark().run(workload, 0);
                System.out.printf(
                        "%-14s %s | %s%n",
                        workload.name(),
                        plain,
                        NEAR_MISSES == 0 ? "" : new MatchBenchmark().run(workload, NEAR_MISSES));
            }
        }
    }

    private String run(FilterWorkload workload, int nearMisses) {
        Random random = new Random(1);
        TestSchema schema = new TestSchema(workload.columns());
        List<Expr> filters = IntStream.range(0, FILTERS + nearMisses)
                .mapToObj(i -> schema.compile(workload.filter().apply(random, i >= FILTERS)))
                .toList();
        long heapBefore = LiveHeap.bytes();
        long started = cpuNanos();
        PredicateIndex index = new PredicateIndex();
        for (int i = 0; i < filters.size(); i++) {
            index.add(filters.get(i), i % TEMPLATES, i / TEMPLATES, PredicateIndex.Shortcut.BY_KEY);
        }
        double addMicros = (cpuNanos() - started) / 1e3 / filters.size();
        MatchWorkspace work = new MatchWorkspace(new RowEvaluator());
        ColumnBatch batch = schema.newBatch();
        int[] rows = IntStream.range(0, BLOCK_ROWS).toArray();
        long longest = 0;
        long[] nanos = new long[2];
        int measured = 0;
        for (int done = 0; done < WARMUP_ROWS + MEASURED_ROWS; done += BLOCK_ROWS) {
            workload.fill(batch, BLOCK_ROWS, random);
            matches = done < WARMUP_ROWS + BLOCK_ROWS ? 0 : matches;
            started = cpuNanos();
            index.match(batch, rows, BLOCK_ROWS, work, this);
            long took = cpuNanos() - started;
            nanos[done < WARMUP_ROWS ? 0 : 1] += took;
            measured += done < WARMUP_ROWS ? 0 : BLOCK_ROWS;
            longest = Math.max(longest, took);
        }
        kept.addAll(List.of(index, filters));
        long bytes = LiveHeap.bytes() - heapBefore;
        kept.clear();
        return "%5.1f matches %5d ns (warm-up %5d, worst block %4d ms, add %4.1f us, %3d MB)"
                .formatted(
                        (double) matches / measured,
                        nanos[1] / measured,
                        nanos[0] / WARMUP_ROWS,
                        longest / 1_000_000,
                        addMicros,
                        bytes >> 20);
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    @Override
    public void matched(int template, int[] rows, int[] slots, int count) {
        matches += count;
    }

    @Override
    public void putOnLadder(int template, int slot, int looserSlot) {}

    @Override
    public void takeOffLadder(int template, int slot) {}

    @Override
    public void faulted(int template, int slot, long faults) {}
}
