package dev.millrace.cluster.view;

import java.util.stream.LongStream;

/**
 * How late some rows have lately been by themselves. Each bit stands for a band of lateness, and the bands widen from an eighth of a
 * second to hours. Only further rows age it, so it outlasts an outage.
 *
 * @param bands those seen from {@code since} on
 * @param earlier those of the period before
 */
public record Lateness(long since, long bands, long earlier) {
    public static final Lateness NONE = new Lateness(0, 0, 0);

    private static final long PERIOD_MS = 30_000;
    private static final long NARROWEST_MS = 125;

    /** Each time lateness doubles, so does the width of this many bands. */
    private static final int BANDS_OF_A_WIDTH = 4;

    private static long bandOf(long lateMs) {
        long steps = lateMs / NARROWEST_MS + BANDS_OF_A_WIDTH;
        long doublings = Long.numberOfTrailingZeros(Long.highestOneBit(steps / BANDS_OF_A_WIDTH));
        return 1L << Math.min(Long.SIZE - 1, (doublings - 1) * BANDS_OF_A_WIDTH + (steps >> doublings));
    }

    public static long bandsOf(LongStream lateMs) {
        return lateMs.map(Lateness::bandOf).reduce(0, (all, band) -> all | band);
    }

    public static long withThoseBetween(long bands) {
        return bands | (Long.highestOneBit(bands) - Long.lowestOneBit(bands));
    }

    public boolean isNone() {
        return (bands | earlier) == 0;
    }

    /** Whether rows have been about this late. */
    public boolean includes(long lateMs) {
        long band = bandOf(lateMs);
        return ((bands | earlier) & (band | band << 1 | band >>> 1)) != 0;
    }

    /** With a request whose late rows, if any, are in these bands. It is equal to this one if that is no news. */
    public Lateness and(long time, long seen) {
        return time - since >= PERIOD_MS && (seen != 0 || !isNone())
                ? new Lateness(time, seen, bands)
                : new Lateness(since, bands | seen, earlier);
    }
}
