package dev.millrace.kafka;

import java.util.concurrent.TimeUnit;

/** Watches a partition that holds up others, to tell a wrong clock from stamps that are worth waiting for. */
final class Lag {
    private static final long TOLERATED_MS = TimeUnit.MINUTES.toMillis(1);
    private static final long MOST_STILL_MS = TimeUnit.HOURS.toMillis(1);
    private static final long LONGEST_INTERVAL_MS = TimeUnit.DAYS.toMillis(366);

    /** The watch begins again once the partition has reached the stamp that waited for it. */
    private long goal = MessageStamps.NONE;

    private long firstStamp;
    private long beganAtNanos;
    private long lastStamp;
    private long movedAtNanos;

    /**
     * Notes where the partition stands, and says whether waiting for it would never end.
     *
     * @param reached its highest stamp, or {@link MessageStamps#NONE}
     * @param waiting the furthest stamp that waits in any partition
     */
    boolean showsWrongClock(long reached, long waiting, long nowNanos) {
        if (reached == MessageStamps.NONE || reached >= waiting) {
            goal = MessageStamps.NONE;
            return false;
        }
        if (reached >= goal) {
            goal = waiting;
            firstStamp = reached;
            lastStamp = MessageStamps.NONE;
            beganAtNanos = nowNanos;
        }
        if (reached != lastStamp) {
            lastStamp = reached;
            movedAtNanos = nowNanos;
        }
        long behindMs = waiting - reached;
        return nowNanos - beganAtNanos >= Merge.IDLE_NANOS
                && (runsSlow(behindMs, nowNanos) || hasStopped(behindMs, nowNanos));
    }

    /** A replay advances faster than a clock. */
    private boolean runsSlow(long behindMs, long nowNanos) {
        long advanceMs = lastStamp - firstStamp;
        return behindMs > TOLERATED_MS
                && advanceMs > 0
                && advanceMs < 2 * TimeUnit.NANOSECONDS.toMillis(nowNanos - beganAtNanos);
    }

    /** All the readings of an interval may have one stamp, but a right clock does not give it for longer than an interval. */
    private boolean hasStopped(long behindMs, long nowNanos) {
        long stillMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - movedAtNanos);
        return behindMs > LONGEST_INTERVAL_MS
                ? nowNanos - movedAtNanos >= Merge.IDLE_NANOS
                : stillMs >= Math.min(MOST_STILL_MS, Math.max(TOLERATED_MS, behindMs));
    }
}
