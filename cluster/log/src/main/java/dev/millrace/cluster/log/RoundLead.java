package dev.millrace.cluster.log;

import dev.millrace.cluster.ticks.Muster;

/**
 * How long before its tick this node's round of batches leaves. A round that misses its tick waits a whole period for the next, so the lead
 * follows what the copy and the way up take here, with any error of this node's clock.
 */
final class RoundLead {
    /** A miss adds a millisecond, and so many rounds that make their ticks take one away. */
    private static final double HITS_FOR_EACH_MISS = 16;

    private double leadMs = Muster.LEAD_MS;

    long ms(long periodMs) {
        return (long) Math.min(leadMs, (double) longestMs(periodMs));
    }

    /** A round that is more than a period late met a stall, which no lead would have covered. */
    void onLogged(long roundMs, long tickMs, long periodMs) {
        long ticksMissed = Math.floorDiv(tickMs - roundMs, periodMs);
        if (ticksMissed <= 0) {
            leadMs = Math.max(Muster.LEAD_MS, leadMs - 1 / HITS_FOR_EACH_MISS);
        } else if (ticksMissed == 1) {
            leadMs = Math.min((double) longestMs(periodMs), leadMs + 1);
        }
    }

    /** Any earlier, and it would count for the round before. */
    private static long longestMs(long periodMs) {
        return Math.max(Muster.LEAD_MS, periodMs / 2 - 1);
    }
}
