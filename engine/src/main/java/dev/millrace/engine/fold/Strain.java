package dev.millrace.engine.fold;

/**
 * Notices that a graph has kept its thread busy for over half of the log's time, and then asks for a sample of its work to be traced.
 * The {@link WorkAllowance} cannot tell, since it grows with the rows.
 */
final class Strain {
    private static final long PERIOD_MS = 1000;
    private static final long MOST_NANOS_IN_PERIOD = 500_000_000;

    /** Time past so many times its count is taken for cold code. */
    private static final long MOST_SLOWNESS = 8;

    private static final long SAMPLE_WORK = 4_000_000;

    private long lastAcceptedAt;
    private long elapsedMs;
    private long busyNanos;
    private long sampledWork;
    private long sampledRows;

    void onBatch(long acceptedAt) {
        // Reruns go back in time, and are no more than the same load again.
        elapsedMs += Math.min(PERIOD_MS, Math.abs(acceptedAt - lastAcceptedAt));
        lastAcceptedAt = acceptedAt;
        if (elapsedMs >= PERIOD_MS && !wantsSample()) {
            forget();
        }
    }

    void onBatchDone(long work, long nanos) {
        busyNanos += Math.min(nanos, MOST_SLOWNESS * work);
    }

    boolean wantsSample() {
        return busyNanos > MOST_NANOS_IN_PERIOD;
    }

    boolean hasBegunSample() {
        return sampledRows > 0;
    }

    /** Returns whether the sample is now large enough. */
    boolean addToSample(long work, int rows) {
        sampledWork += work;
        sampledRows += rows;
        return sampledWork >= SAMPLE_WORK;
    }

    long sampledWork() {
        return sampledWork;
    }

    long sampledRows() {
        return sampledRows;
    }

    void forget() {
        elapsedMs = busyNanos = sampledWork = sampledRows = 0;
    }
}
