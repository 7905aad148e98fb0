package dev.millrace.kafka;

import java.util.concurrent.TimeUnit;

/** Watches a partition that holds up others, to tell a wrong clock from stamps that are worth waiting for. */
final class Lag {
    private static final long TOLERATED_MS = TimeUnit.MINUTES.toMillis(1);
    private static final long WARM_UP_MS = TimeUnit.SECONDS.toMillis(30);
    private static final long MOST_WAIT_MS = TimeUnit.HOURS.toMillis(1);
    private static final long LONGEST_INTERVAL_MS = TimeUnit.DAYS.toMillis(366);

    /** The watch begins again once the partition has reached the stamp that waited for it. */
    private long goal = MessageStamps.NONE;

    private long firstStamp;
    private long beganAtNanos;
    private boolean hasReplayed;

    /**
     * Notes where the partition stands, and says whether waiting for it would never end.
     *
     * @param reached its highest stamp, or {@link MessageStamps#NONE}
     * @param waiting the furthest stamp that waits in any partition
     * @param writtenAt Kafka's time of the message that has it
     */
    boolean showsWrongClock(long reached, long waiting, long writtenAt, long nowNanos) {
        if (reached == MessageStamps.NONE || reached >= waiting) {
            goal = MessageStamps.NONE;
            return false;
        }
        if (reached >= goal) {
            hasReplayed |= goal != MessageStamps.NONE && hasOutrunAClock(reached, nowNanos);
            goal = waiting;
            beginWatch(reached, nowNanos);
        }
        if (nowNanos - beganAtNanos < Merge.IDLE_NANOS) {
            return false;
        }
        long watchedMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - beganAtNanos);
        long advanceMs = reached - firstStamp;
        long behindMs = waiting - reached;
        if (4 * advanceMs < watchedMs) {
            // An interval's readings may all have nearly one stamp, but a right clock does not give it for longer than
            // an interval.
            return behindMs > LONGEST_INTERVAL_MS
                    || watchedMs >= Math.min(MOST_WAIT_MS, Math.max(TOLERATED_MS, behindMs));
        }
        if (hasOutrunAClock(reached, nowNanos)) {
            // A replay advances faster than a clock, and says nothing of the clock that follows it.
            hasReplayed = true;
            beginWatch(reached, nowNanos);
            return false;
        }
        // A replay may start slowly, or stumble. If what waits is history too, nobody is waiting for a live result.
        boolean holdsHistory = writtenAt - waiting > MOST_WAIT_MS && behindMs <= LONGEST_INTERVAL_MS;
        return behindMs > TOLERATED_MS
                && watchedMs >= (holdsHistory ? MOST_WAIT_MS : hasReplayed ? TOLERATED_MS : WARM_UP_MS);
    }

    private boolean hasOutrunAClock(long reached, long nowNanos) {
        return reached - firstStamp >= 2 * TimeUnit.NANOSECONDS.toMillis(nowNanos - beganAtNanos);
    }

    private void beginWatch(long reached, long nowNanos) {
        firstStamp = reached;
        beganAtNanos = nowNanos;
    }
}
