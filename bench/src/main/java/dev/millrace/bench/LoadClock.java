package dev.millrace.bench;

import java.time.Duration;
import java.time.Instant;

/**
 * Time counted from the start of the load. It follows the wall clock, as the windows' ends do.
 *
 * @param startedAt in epoch milliseconds
 */
public record LoadClock(long startedAt) {
    /** Starts on a whole second, so that the storm's onset and moves fall on the edges of windows in every run. */
    public static LoadClock startingSoon() {
        return new LoadClock((System.currentTimeMillis() + 1100) / 1000 * 1000);
    }

    public long nowMs() {
        return System.currentTimeMillis() - startedAt;
    }

    /** Negative once that time has passed. */
    public long nanosUntil(long timeMs) {
        return Duration.between(Instant.now(), Instant.ofEpochMilli(startedAt + timeMs))
                .toNanos();
    }

    public void sleepUntil(long timeMs) throws InterruptedException {
        Thread.sleep(Math.max(0, timeMs - nowMs()));
    }
}
