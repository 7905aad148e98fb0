package dev.millrace.engine.fold;

import dev.millrace.engine.FoldLimits;
import dev.millrace.engine.expression.Effort;
import java.util.List;

/**
 * Decides when a batch is given up for its work, so that some folds can be split off. Before it does, it traces a block of rows. If the work
 * is spread over many cheap folds, the batch goes on: forks would read the same rows again, so such a load is left to more workers, more
 * nodes, or a refusal of rows.
 */
final class Overwork {
    private static final long LONGEST_BATCH_NANOS = 150_000_000;
    private static final long LONGEST_BROAD_BATCH_NANOS = 2_000_000_000;

    /** Counts have been short by 25 times. Work that is slower still is cold code, which is nobody's fault. */
    private static final long MOST_SLOWNESS = 32;

    /** The index is built by the rows that use it. That takes about so long for each new fold, and is nobody's fault either. */
    private static final long INDEXING_NANOS = 25_000;

    /** What is left of that falls by about half with so many rows. */
    private static final long ROWS_FOR_HALF_AN_INDEX = 1 << 18;

    /** Reading the time is a call to the system, so a smaller batch goes by its count. */
    private static final long LEAST_TIMED_WORK = 1_000_000;

    final WorkAllowance allowance;

    /** The work of each fold since tracing began. */
    final Blame blame = new Blame();

    private final Effort effort;
    private final Strain strain = new Strain();
    private FoldLimits limits = FoldLimits.NONE;
    private long indexingNanos;

    /** A batch is taking long, so the next block is traced. */
    private boolean wantsTrace;

    // Of the batch in hand.
    private long beganNanos;
    private long beganCpuNanos;
    private long beganWork;
    private boolean isBroad;
    private boolean hasTraced;
    private boolean isSampled;
    private List<Blame.Share> strainers = List.of();

    // Of the block in hand.
    private long blockBeganWork;
    private int blockRows;

    Overwork(Effort effort) {
        this.effort = effort;
        allowance = new WorkAllowance(effort);
    }

    void onNewFold() {
        indexingNanos = Math.min(LONGEST_BROAD_BATCH_NANOS, indexingNanos + INDEXING_NANOS);
    }

    void onBatch(FoldLimits newLimits, long acceptedAt) {
        limits = newLimits;
        beganCpuNanos = limits.cpuNanos().getAsLong();
        beganNanos = beganCpuNanos + indexingNanos;
        beganWork = effort.work();
        isBroad = false;
        hasTraced = false;
        allowance.onBatch(acceptedAt, limits.rows());
        strain.onBatch(acceptedAt);
        if (!limits.isTimed()) {
            strain.forget();
        }
        isSampled = strain.wantsSample();
        abandonIfOverdue();
    }

    /**
     * Runs work that is not that of the batch in hand, such as the sweep of earlier ones' rows. It has limits of its own, and counts against
     * no fold.
     */
    void excuse(Runnable otherWork) {
        long work = effort.work();
        long nanos = limits.cpuNanos().getAsLong();
        long bytes = effort.heldBytes();
        effort.allow(WorkAllowance.MOST_FOR_A_BROAD_BATCH, limits.bytes(), () -> false);
        otherWork.run();
        work = effort.work() - work;
        nanos = limits.cpuNanos().getAsLong() - nanos;
        beganWork += work;
        blockBeganWork += work;
        beganNanos += nanos;
        beganCpuNanos += nanos;
        allowance.excuse(work);
        effort.takeUncharged();
        effort.begin(bytes, limits.bytes(), limits.cancelled());
        allowance.enforce(limits.boundsWork(), wantsTrace || isSampled);
        abandonIfOverdue();
    }

    private void abandonIfOverdue() {
        if (limits.boundsWork()) {
            // Inside a block there is no telling whose work it is, so that has to be far over.
            effort.abandonWhen(() -> hasTaken(2 * longestNanos()));
        }
    }

    /** For one that was not given up. */
    void onBatchDone() {
        long work = effort.work() - beganWork;
        strain.onBatchDone(
                work, work < LEAST_TIMED_WORK ? work : limits.cpuNanos().getAsLong() - beganCpuNanos);
    }

    /** Starts afresh, and gives the costly folds that have kept the thread busy, if the batch was given up for that. */
    List<Blame.Share> takeStrainers() {
        List<Blame.Share> taken = strainers;
        strainers = List.of();
        endSample();
        return taken;
    }

    void onBlock(int rowCount) {
        blockBeganWork = effort.work();
        blockRows = rowCount;
        indexingNanos -= indexingNanos * rowCount / (3 * ROWS_FOR_HALF_AN_INDEX / 2);
        allowance.onRows(rowCount);
        allowance.enforce(limits.boundsWork(), wantsTrace || isSampled);
        if (!allowance.isInDebt() && !strain.hasBegunSample()) {
            blame.clear();
        }
    }

    /** Follows each block. */
    boolean mustGiveUp() {
        if (effort.isSpent() || effort.isAbandoned()) {
            return true;
        }
        if (isSampled && allowance.isInDebt()) {
            // The blame is then that of the debt, which has its own verdict.
            endSample();
        }
        if (isSampled && strain.addToSample(effort.work() - blockBeganWork, blockRows) && findStrainers()) {
            return true;
        }
        boolean wasTraced = wantsTrace;
        if (effort.work() - beganWork <= WorkAllowance.MOST_FOR_A_BROAD_BATCH
                && effort.isTraced()
                && (wasTraced || allowance.isInDebt())
                && blame.isBroad(workForARow())) {
            isBroad = true;
            allowance.forgive();
        }
        boolean isOverdue = isOverdue();
        hasTraced |= wasTraced;
        wantsTrace = !wasTraced && (isOverdue || (!hasTraced && hasTaken(LONGEST_BATCH_NANOS / 4)));
        return isOverdue && wasTraced;
    }

    boolean isOverdue() {
        return hasTaken(longestNanos());
    }

    /** How many times longer the batch in hand has taken than its count says. At least 1. */
    double slowness() {
        return Math.max(1, nanosTaken() / (1.0 + effort.work() - beganWork));
    }

    /** In the block in hand. */
    double workForARow() {
        return (1.0 + effort.work() - blockBeganWork) / Math.max(1, blockRows);
    }

    /** Leaves the cheap folds out of the blame, unless so many rows would be too much for them alone. */
    void spareTheCheap(double workForARow, long rows) {
        long least = blame.leastToLeave(workForARow);
        if (workForARow * rows * blame.totalBelow(least)
                <= (double) WorkAllowance.MOST_FOR_A_BROAD_BATCH * blame.total()) {
            blame.forgetBelow(least);
        }
    }

    /** Those that are costly for each row, if they did most of the sample's work. */
    private boolean findStrainers() {
        long least = WorkAllowance.COSTLY_FOR_A_ROW * strain.sampledRows();
        boolean doMost = 2 * (blame.total() - blame.totalBelow(least)) > strain.sampledWork();
        if (doMost) {
            blame.forgetBelow(least);
            strainers = blame.beyond(0);
        }
        endSample();
        return doMost;
    }

    private void endSample() {
        isSampled = false;
        strain.forget();
    }

    private long longestNanos() {
        return isBroad ? LONGEST_BROAD_BATCH_NANOS : LONGEST_BATCH_NANOS;
    }

    private boolean hasTaken(long nanos) {
        return (effort.work() - beganWork) * MOST_SLOWNESS > nanos && nanosTaken() > nanos;
    }

    private long nanosTaken() {
        return limits.cpuNanos().getAsLong() - beganNanos;
    }
}
