package dev.millrace.bench.workload;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/**
 * The size and timing of the input.
 *
 * @param peakRate records a second in the storm
 * @param warmupMs how long the calm lasts before the storm
 * @param calmAfterMs how long the calm goes on after the storm
 * @param doublingMs 0 for a steady storm. Otherwise the whole load doubles this often, and peaks as the storm ends
 * @param shortestPeriodMs with {@code longestPeriodMs}, the range from which each producer draws its time between sends
 * @param shuffled whether meters are dealt to producers at random, in place of each producer serving one region
 */
public record Load(
        long peakRate,
        long warmupMs,
        long stormMs,
        long calmAfterMs,
        long doublingMs,
        int producers,
        int shortestPeriodMs,
        int longestPeriodMs,
        boolean shuffled) {
    public static final int STORM_FACTOR = 5;

    public Load {
        require(peakRate >= 1 && peakRate <= 1_000_000_000, "the rate must be from 1 to 1,000,000,000");
        require(warmupMs >= 0, "the warm-up cannot be negative");
        require(doublingMs >= 0, "the ramp cannot be negative");
        require(stormMs >= 1000, "the storm must last at least a second");
        require(producers >= Grid.REGIONS, "there must be a producer for each of the " + Grid.REGIONS + " regions");
        require(
                !shuffled || producers <= Grid.METERS_PER_REGION,
                "a shuffle needs a meter in each region for each producer");
        require(
                1 <= shortestPeriodMs && shortestPeriodMs <= longestPeriodMs && longestPeriodMs <= 10_000,
                "the time between sends must be a range within 1 to 10,000 ms");
    }

    /** A load that ends with its storm. */
    public Load(long peakRate, long warmupMs, long stormMs, int producers, int shortestPeriodMs, int longestPeriodMs) {
        this(peakRate, warmupMs, stormMs, 0, 0, producers, shortestPeriodMs, longestPeriodMs, false);
    }

    public double calmRate() {
        return (double) peakRate / STORM_FACTOR;
    }

    /** What the storm adds, all of it in one region. */
    public double extraRate() {
        return peakRate - calmRate();
    }

    /** What the rates are multiplied by at this time. */
    public double scaleAt(long timeMs) {
        long toPeakMs = Math.max(0, stormEndMs() - Math.max(warmupMs, timeMs));
        return doublingMs == 0 ? 1 : Math.pow(2, (double) -toPeakMs / doublingMs);
    }

    public long stormEndMs() {
        return warmupMs + stormMs;
    }

    public long durationMs() {
        return stormEndMs() + calmAfterMs;
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, rule);
        }
    }
}
