package dev.millrace.cluster.fold;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.records.FadingSum;
import java.util.function.BooleanSupplier;

/**
 * How many workers the load needs. Each that works makes partials of its own, which cost every replica a merge. So it goes
 * by CPU time: where jobs are slow because the cores are busy, more workers would only make them busier. A backlog calls
 * on more only while the cores have room.
 */
final class WorkerDemand {
    private static final double SHARE_PER_FOLDER = 0.7;
    private static final long BACKLOG_PER_FOLDER_MS = 100;
    private static final double LOAD_MEMORY_MS = 300;

    /** Until a job has been timed. */
    private static final double FIRST_MS_PER_ROW = 100e-6;

    private final Clock clock;
    private final BooleanSupplier hasSpareCpu;
    private final FadingSum offeredWork = new FadingSum(LOAD_MEMORY_MS);
    private final FadingSum doneWork = new FadingSum(LOAD_MEMORY_MS);
    private final FadingSum spentCpuMs = new FadingSum(LOAD_MEMORY_MS);
    private double cpuMsPerRow = FIRST_MS_PER_ROW;

    /**
     * How many have finished a job since they were called on. They join one at a time, since a worker's first job builds its index, and
     * that cost would otherwise call on all the others to do the same.
     */
    private int joinedCount;

    WorkerDemand(Clock clock, BooleanSupplier hasSpareCpu) {
        this.hasSpareCpu = hasSpareCpu;
        this.clock = clock;
    }

    void onOffered(long work) {
        offeredWork.add((double) work, clock.steadyMs());
    }

    void onDone(int worker, long work, long cpuNanos) {
        joinedCount += worker == joinedCount ? 1 : 0;
        long nowMs = clock.steadyMs();
        doneWork.add((double) work, nowMs);
        spentCpuMs.add(cpuNanos / 1e6, nowMs);
        cpuMsPerRow = spentCpuMs.at(nowMs) / doneWork.at(nowMs);
    }

    double cpuMsPerRow() {
        return cpuMsPerRow;
    }

    int workersFor(long unfinishedWork) {
        double share = offeredWork.perMsAt(clock.steadyMs()) * cpuMsPerRow;
        double backlogMs = hasSpareCpu.getAsBoolean() ? unfinishedWork * cpuMsPerRow : 0;
        double others = Math.max(share / SHARE_PER_FOLDER, backlogMs / BACKLOG_PER_FOLDER_MS);
        int count = 1 + (int) Math.min(joinedCount, others);
        joinedCount = Math.min(joinedCount, count);
        return count;
    }
}
