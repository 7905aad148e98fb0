package dev.millrace.cluster.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LongSummaryStatistics;

/**
 * The leader's limit on each producer's rate, which holds the input to what the shards can take. One limit for all
 * means that the light producers never meet it. It is revised once a second, which takes in a close of every window.
 */
public final class Throttle {
    public static final long NO_LIMIT = 0;

    private static final int READINGS_PER_STEP = 5;

    /** Leaves the rest of the 300 ms for the ack and for delivery. */
    private static final long TARGET_MS = 170;

    /** Shards that are this punctual have room to spare, so the limit is all that holds producers back. */
    private static final long RELAXED_MS = 90;

    /** Lateness that stays above this for a whole step is more than a burst or a failover. */
    private static final long STANDING_MS = 300;

    /** If this many cuts in a row miss the target, it is not the input that makes the shards late. */
    private static final int MOST_CUTS_FOR_TARGET = 4;

    /** A limit takes seconds to lift, so the first moments of a storm, when code and caches are cold, must not set one. */
    private static final int MISSES_BEFORE_FIRST_LIMIT = 10;

    private static final int STEPS_WITHOUT_TARGET = 30;
    private static final double DEEPEST_CUT = 0.6;
    private static final double SLIGHTEST_CUT = 0.94;
    private static final double LEAST_GROWTH = 0.03;
    private static final long LOWEST_LIMIT = 10_000;

    /**
     * What the nodes last reported.
     *
     * @param overdueMs how late the typical shard has lately been at worst
     * @param heaviestRate of any producer, in rows of work a second
     * @param requestsRefused by all nodes since they started
     */
    public record Reading(long overdueMs, long heaviestRate, long requestsRefused) {}

    private final Deque<Reading> readings = new ArrayDeque<>();
    private int cutsInARow;
    private int missesInARow;
    private int readingsWithoutTarget;

    /** Call every 200 ms with the limit that is in force. Gives the one that should be. */
    public long review(long limit, Reading reading) {
        readingsWithoutTarget = Math.max(0, readingsWithoutTarget - 1);
        readings.add(reading);
        if (readings.size() < READINGS_PER_STEP) {
            return limit;
        }
        long next = step(limit);
        if (next == limit) {
            readings.remove();
        } else {
            readings.clear();
        }
        return next;
    }

    private long step(long limit) {
        LongSummaryStatistics overdueMs =
                readings.stream().mapToLong(Reading::overdueMs).summaryStatistics();
        long heaviest = readings.stream().mapToLong(Reading::heaviestRate).max().orElseThrow();
        boolean standing = overdueMs.getMin() > STANDING_MS;
        boolean misses = overdueMs.getMax() > TARGET_MS && readingsWithoutTarget == 0 && keepsRefusing();
        missesInARow = misses ? missesInARow + 1 : 0;
        boolean missesTarget = misses && (limit != NO_LIMIT || missesInARow > MISSES_BEFORE_FIRST_LIMIT);
        if (standing && readings.getLast().overdueMs() < readings.getFirst().overdueMs() * DEEPEST_CUT) {
            return limit; // The shards are catching up.
        }
        if (standing || (missesTarget && cutsInARow < MOST_CUTS_FOR_TARGET)) {
            cutsInARow = standing ? 0 : cutsInARow + 1;
            double cut = Math.sqrt((double) TARGET_MS / readings.getLast().overdueMs());
            double from = (double) (limit == NO_LIMIT ? heaviest : Math.min(limit, heaviest));
            return Math.max(LOWEST_LIMIT, Math.round(from * Math.max(DEEPEST_CUT, Math.min(SLIGHTEST_CUT, cut))));
        }
        if (missesTarget) {
            readingsWithoutTarget = STEPS_WITHOUT_TARGET * READINGS_PER_STEP;
        }
        cutsInARow = 0;
        if (limit == NO_LIMIT || missesTarget || !keepsRefusing()) {
            return NO_LIMIT;
        }
        // The nearer the target, the smaller the step. Overshooting it costs seconds of late results.
        double slack = 1 - (double) overdueMs.getMax() / TARGET_MS;
        double growth = overdueMs.getMax() < RELAXED_MS ? 1 : Math.max(LEAST_GROWTH, slack / 2);
        long grown = Math.round(limit * (1 + growth));
        return grown > 2 * heaviest ? NO_LIMIT : grown;
    }

    /** Reports come a little less often than readings, so one reading may show no news. */
    private boolean keepsRefusing() {
        return readings.stream().mapToLong(Reading::requestsRefused).distinct().count() >= READINGS_PER_STEP - 1;
    }
}
