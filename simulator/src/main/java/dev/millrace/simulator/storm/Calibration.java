package dev.millrace.simulator.storm;

import dev.millrace.cluster.runtime.Network.Traffic;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.simulator.world.CpuCosts;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** Charges as the table does, and meanwhile times the real work behind each count. So the run is the same with it as without. */
final class Calibration implements CpuCosts {
    private static final class Total {
        long amount;
        long nanos;
    }

    private final CostTable table;
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Map<Work, Total> totals = new EnumMap<>(Work.class);
    private long markNanos;

    Calibration(CostTable table) {
        this.table = table;
    }

    /** Forgets what was timed while the code was being compiled. */
    void restart() {
        totals.clear();
    }

    String describe() {
        StringBuilder text =
                new StringBuilder("%n%-18s %16s %12s %12s%n".formatted("work", "amount", "ns, here", "ns, table"));
        totals.forEach((work, total) -> text.append(String.format(
                Locale.ROOT,
                "%-18s %,16d %12.2f %12.2f%n",
                work,
                total.amount,
                (double) total.nanos / (double) Math.max(1, total.amount),
                CostTable.nanosOf(work))));
        return text.toString();
    }

    @Override
    public long ofTask() {
        markNanos = threads.getCurrentThreadCpuTime();
        return table.ofTask();
    }

    @Override
    public long of(Work work, long amount) {
        long nowNanos = threads.getCurrentThreadCpuTime();
        Total total = totals.computeIfAbsent(work, unused -> new Total());
        total.amount += amount;
        total.nanos += nowNanos - markNanos;
        markNanos = nowNanos;
        return table.of(work, amount);
    }

    @Override
    public long ofSending(int frameBytes) {
        return table.ofSending(frameBytes);
    }

    @Override
    public long ofReceiving(int frameBytes, Traffic traffic) {
        return table.ofReceiving(frameBytes, traffic);
    }
}
