package dev.millrace.kafka;

import dev.millrace.records.SentThrough;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * For a watermark that follows the clock, a topic has been sent through the last time at which every partition had been sent to its end.
 * Rows take a while to reach Kafka, so half of the stream's delay is taken off for them. The other half is the connector's.
 */
final class ClockProgress implements Progress {
    /** The connector needs this much of a short delay to keep its statements fresh. */
    private static final long LEAST_OWN_MS = 750;

    private static final int MOST_LOOKS = 64;

    private record Look(Ends ends, long clusterTimeMs) {}

    private final List<PartitionFeed> feeds;
    private final long delayMs;

    /** Those that some partition has yet to reach, oldest first. */
    private final Deque<Look> looks = new ArrayDeque<>();

    private long throughMs;

    ClockProgress(List<PartitionFeed> feeds, long delayMs) {
        this.feeds = feeds;
        this.delayMs = delayMs;
    }

    @Override
    public long lookEveryNanos() {
        return TimeUnit.MILLISECONDS.toNanos(Math.max(100, Math.min(1000, delayMs / 8)));
    }

    @Override
    public void onEnds(Ends ends, long clusterTimeMs) {
        if (looks.size() == MOST_LOOKS) {
            looks.removeLast();
        }
        looks.add(new Look(ends, clusterTimeMs));
    }

    @Override
    public void onFetched(long watermark, long nowNanos) {}

    @Override
    public long beyond(PartitionFeed passed, boolean hasKey) {
        return Long.MAX_VALUE;
    }

    @Override
    public SentThrough through() {
        long producersMs = Math.max(0, Math.min(delayMs / 2, delayMs - LEAST_OWN_MS));
        while (!looks.isEmpty() && looks.element().ends.areReachedBy(feeds)) {
            throughMs = Math.max(throughMs, looks.remove().clusterTimeMs - producersMs);
        }
        return new SentThrough(throughMs);
    }
}
