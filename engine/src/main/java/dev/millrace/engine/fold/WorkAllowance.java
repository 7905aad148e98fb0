package dev.millrace.engine.fold;

import dev.millrace.engine.expression.Effort;

/**
 * How much work a graph may do: a token bucket that fills with rows and with the log's time. So a costly query is let be while it gets
 * few rows, and no rate of cheap ones is too much.
 */
final class WorkAllowance {
    /** What can be saved up, and also the debt at which the graph gives up. */
    static final long BURST = 50_000_000;

    private static final long FOR_A_ROW = 4000;
    private static final long FOR_A_MILLISECOND = 250_000;

    /** However many rows it has, since every other query of its lane waits for the batch. */
    private static final long MOST_FOR_A_BATCH = 300_000_000;

    private final Effort effort;
    private long allowedWork = BURST;
    private long leftForBatch;
    private long lastAcceptedAt;
    private long earnedInDebt;

    WorkAllowance(Effort effort) {
        this.effort = effort;
    }

    void onBatch(long acceptedAt) {
        earn(Math.max(0, Math.min(acceptedAt - lastAcceptedAt, 1000)) * FOR_A_MILLISECOND);
        lastAcceptedAt = acceptedAt;
        leftForBatch = MOST_FOR_A_BATCH;
    }

    void onRows(int count) {
        long earned = Math.min(leftForBatch, count * FOR_A_ROW);
        leftForBatch -= earned;
        earn(earned);
    }

    /** Has the effort keep to the allowance, or else wipes out any debt. */
    void enforce(boolean enforced) {
        if (enforced) {
            effort.limitWork(allowedWork, allowedWork + BURST);
        } else {
            forgive();
            effort.limitWork(Long.MAX_VALUE, Long.MAX_VALUE);
        }
    }

    boolean isInDebt() {
        return effort.work() > allowedWork;
    }

    /** What could have been done, since the debt began, without adding to it. */
    long earnedInDebt() {
        return earnedInDebt;
    }

    void forgive() {
        allowedWork = effort.work() + BURST;
        earnedInDebt = 0;
    }

    private void earn(long units) {
        allowedWork = Math.min(allowedWork + units, effort.work() + BURST);
        earnedInDebt = isInDebt() ? earnedInDebt + units : 0;
    }
}
