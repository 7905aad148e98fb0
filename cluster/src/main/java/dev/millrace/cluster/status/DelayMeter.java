package dev.millrace.cluster.status;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.view.WindowClock;
import java.util.Arrays;
import java.util.List;

/**
 * Counts how long after its end each window is handed to a subscriber of this node. A window that ended before its
 * subscriber came, or while that subscriber was not reading, is late through no fault of the cluster, and is left out.
 * Nor is the wait for a watermark counted. One that follows the data sets no time, so its windows are left out too.
 */
public final class DelayMeter {
    /** The upper bounds of the buckets. One more holds the rest. */
    public static final List<Long> BOUNDS_MS = List.of(25L, 50L, 100L, 150L, 200L, 300L, 500L, 1000L, 2500L, 10_000L);

    private static final long[] BOUNDS =
            BOUNDS_MS.stream().mapToLong(Long::longValue).toArray();
    private static final long SLOW_READER_MS = 500;

    public record Counts(long[] byBucket, long sumMs) {}

    private final Clock clock;

    /** These two belong to the loop. */
    private final long[] byBucket = new long[BOUNDS.length + 1];

    private long sumMs;

    public DelayMeter(Clock clock) {
        this.clock = clock;
    }

    /** Safe from any thread. */
    public Subscriber around(Subscriber subscriber) {
        return new Metered(subscriber);
    }

    /** By bucket, or empty if there is nothing to tell, as on most nodes of a large cluster. */
    public long[] reportedCounts() {
        return Arrays.stream(byBucket).allMatch(count -> count == 0) ? new long[0] : byBucket.clone();
    }

    Counts counts() {
        return new Counts(byBucket.clone(), sumMs);
    }

    private void count(long delayMs) {
        int bucket = 0;
        while (bucket < BOUNDS.length && delayMs > BOUNDS[bucket]) {
            bucket++;
        }
        byBucket[bucket]++;
        sumMs += Math.max(0, delayMs);
    }

    private final class Metered implements Subscriber {
        private final Subscriber subscriber;
        private volatile long readingSinceMs = clock.wallMs();

        Metered(Subscriber subscriber) {
            this.subscriber = subscriber;
        }

        @Override
        public boolean holdsLinesUp() {
            return subscriber.holdsLinesUp();
        }

        @Override
        public void deliver(List<ResultLine> lines, Runnable sent) {
            long nowMs = clock.wallMs();
            long sinceMs = readingSinceMs;
            for (ResultLine line : lines) {
                if (line instanceof ResultLine.Window window
                        && window.query().clock().unheld() instanceof WindowClock.Behind behind
                        && window.end() + behind.delayMs() >= sinceMs) {
                    count(nowMs - window.end() - behind.delayMs());
                }
            }
            subscriber.deliver(lines, () -> {
                long sentAtMs = clock.wallMs();
                if (sentAtMs - nowMs >= SLOW_READER_MS) {
                    readingSinceMs = sentAtMs;
                }
                sent.run();
            });
        }
    }
}
