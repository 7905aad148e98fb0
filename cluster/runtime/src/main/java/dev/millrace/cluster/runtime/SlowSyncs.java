package dev.millrace.cluster.runtime;

import dev.millrace.records.FadingSum;

/**
 * What this node's time-outs add while its syncs are slow. Disks often slow down together, since they share their storage, and a time-out
 * that was meant for a dead peer would then refuse work that is only late. Used only on the loop.
 */
public final class SlowSyncs {
    /** The time-outs leave room for syncs of this length as they are. */
    private static final long QUICK_MS = 150;

    /** A disk that is slower is taken to have failed. */
    private static final long SLOWEST_MS = 2000;

    /** Each end of a round trip may wait for a sync in progress, and then for its own. */
    private static final int SYNCS_IN_A_ROUND_TRIP = 4;

    private static final double MEMORY_MS = 10_000;

    private final FadingSum slowestMs = new FadingSum(MEMORY_MS);

    public void onSynced(long tookMs, long nowMs) {
        if (tookMs > QUICK_MS) {
            slowestMs.raiseTo((double) Math.min(SLOWEST_MS, tookMs), nowMs);
        }
    }

    /** For one request and its reply, if other disks are as slow as this one. It is 0 on a sound disk. */
    public long allowanceMs(long nowMs) {
        return SYNCS_IN_A_ROUND_TRIP * Math.max(0, Math.round(slowestMs.at(nowMs)) - QUICK_MS);
    }
}
