package dev.millrace.cluster.fold;

import dev.millrace.cluster.runtime.Clock;

/** How long a row takes one folder. It is measured from hand-over to result, so it grows when the node is short of CPU. */
public final class FoldPace {
    /** Until a job has been timed. */
    public static final double FIRST_NANOS_PER_ROW = 100;

    private static final long CRAWLING_JOB_NANOS = 100_000_000;

    /** A node that crawls is given no jobs to measure, so it is trusted again after this long. */
    private static final long CRAWL_MS = 10_000;

    private final Clock clock;
    private double usualNanosPerRow = FIRST_NANOS_PER_ROW;
    private double crawlingNanosPerRow;
    private long crawlsUntilMs = Long.MIN_VALUE;

    FoldPace(Clock clock) {
        this.clock = clock;
    }

    double msPerRow() {
        return Math.max(usualNanosPerRow, clock.steadyMs() < crawlsUntilMs ? crawlingNanosPerRow : 0) / 1e6;
    }

    /** One pause moves the estimate only so far, but two very long jobs in a row are believed at once. */
    void measure(long work, long elapsedNanos) {
        double nanosPerRow = (double) elapsedNanos / work;
        boolean crawled = elapsedNanos >= CRAWLING_JOB_NANOS;
        crawlsUntilMs = crawled && crawlingNanosPerRow > 0 ? clock.steadyMs() + CRAWL_MS : Long.MIN_VALUE;
        crawlingNanosPerRow = crawled ? nanosPerRow : 0;

        double sample = Math.min(nanosPerRow, 8 * usualNanosPerRow);
        double weight = Math.min(1.0 / 16, Math.max(work / 250_000.0, elapsedNanos / 250e6));
        usualNanosPerRow = Math.max(1, usualNanosPerRow + (sample - usualNanosPerRow) * weight);
    }
}
