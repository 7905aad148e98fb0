package dev.millrace.cluster.sequencer.watermarks;

/**
 * Times the silence of one stream's producers. Nobody can be heard while the ticks stop, so that time does not count. While the cluster
 * stalls the stream in any other way, the clock runs at a tenth of its speed, so that even an endless overload ends every wait.
 */
final class SilenceClock {
    private static final int SLOWDOWN = 10;
    private static final long LONGEST_TICK_MS = 1_000;

    /** In tenths of a millisecond. */
    private long now;

    SilenceClock(long now) {
        this.now = now;
    }

    /** Only for {@link #msSince}, and for a snapshot. */
    long now() {
        return now;
    }

    long msSince(long reading) {
        return (now - reading) / SLOWDOWN;
    }

    void advance(long tickMs, boolean isStalled) {
        now += Math.min(tickMs, LONGEST_TICK_MS) * (isStalled ? 1 : SLOWDOWN);
    }
}
