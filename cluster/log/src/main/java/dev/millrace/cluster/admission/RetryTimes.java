package dev.millrace.cluster.admission;

/**
 * Spreads the times at which refused producers are told to come back. A refused request has been read all the same, so a crowd that
 * all came back soon would keep the sockets full, and the requests that do get in would have waited behind it.
 */
final class RetryTimes {
    /** Reading and refusing a small request takes about a sixth of this, on one core. */
    private static final double GAP_MS = 0.4;

    private static final long MOST_WAIT_MS = 2000;

    private final double gapMs;
    private double latestMs = Double.NEGATIVE_INFINITY;

    RetryTimes(int cores) {
        gapMs = GAP_MS / cores;
    }

    /** How long one more producer is to wait. Unless there is a crowd, that is {@code usualMs}. */
    long nextWaitMs(long nowMs, long usualMs) {
        latestMs = Math.min((double) (nowMs + MOST_WAIT_MS), Math.max((double) (nowMs + usualMs), latestMs + gapMs));
        return (long) (latestMs - (double) nowMs);
    }
}
