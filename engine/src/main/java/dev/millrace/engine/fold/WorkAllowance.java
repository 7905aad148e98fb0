package dev.millrace.engine.fold;

import dev.millrace.engine.expression.Effort;

/**
 * How much work a graph may do: a token bucket that fills with rows and with the log's time. So a costly query is let be while it gets
 * few rows, and no rate of cheap ones is too much.
 */
final class WorkAllowance {
    /** What can be saved up. The graph gives up at a debt of half as much. */
    static final long BURST = 50_000_000;

    private static final long FOR_A_ROW = 4000;
    private static final long FOR_A_MILLISECOND = 250_000;

    /** However many rows it has, since every other query of its lane waits for the batch. */
    private static final long MOST_FOR_A_BATCH = 150_000_000;

    /** A fold that costs so much for each row that is read is costly, however many others there are. */
    static final long COSTLY_FOR_A_ROW = FOR_A_ROW / 100;

    /** What cheap folds may cost together in one batch. Forks would only add to their work, so they go only to spare others a longer wait. */
    static final long MOST_FOR_A_BROAD_BATCH = 500_000_000;

    private final Effort effort;
    private long allowedWork = BURST;
    private long forARow;
    private long lastAcceptedAt;
    private long earnedInDebt;

    WorkAllowance(Effort effort) {
        this.effort = effort;
    }

    /** What so many rows may cost and leave plenty of room for what a sample of them does not show. */
    static long comfortableFor(long rows) {
        return Math.max(BURST / 4, Math.min(rows * FOR_A_ROW / 2, MOST_FOR_A_BATCH / 3));
    }

    /** The batch's allowance is spread over all its rows, so that one which would pass it is given up early. */
    void onBatch(long acceptedAt, long rows) {
        earn(Math.max(0, Math.min(acceptedAt - lastAcceptedAt, 1000)) * FOR_A_MILLISECOND);
        lastAcceptedAt = acceptedAt;
        forARow = forEachOf(rows);
    }

    void onRows(int count) {
        earn(count * forARow);
    }

    /** Until it is forgiven, all work is a debt, and so is traced to the folds that cause it. */
    void withdraw() {
        allowedWork = effort.work() - 1;
        forARow = 0;
    }

    /** Has the effort keep to the allowance, or else wipes out any debt. Work is traced once it is a debt, or else if so asked. */
    void enforce(boolean enforced, boolean traced) {
        if (enforced) {
            effort.limitWork(traced ? Long.MIN_VALUE : allowedWork, allowedWork + BURST / 2);
        } else {
            forgive();
            effort.limitWork(Long.MAX_VALUE, Long.MAX_VALUE);
        }
    }

    /** So much of the work that was just done is not to count. */
    void excuse(long units) {
        allowedWork += units;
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

    private static long forEachOf(long rows) {
        return Math.min(FOR_A_ROW, MOST_FOR_A_BATCH / Math.max(1, rows));
    }

    private void earn(long units) {
        allowedWork = Math.min(allowedWork + units, effort.work() + BURST);
        earnedInDebt = isInDebt() ? earnedInDebt + units : 0;
    }
}
