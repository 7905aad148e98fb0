package dev.millrace.cluster.runtime;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Counts delays in buckets that are fine enough to tell 5 ms from 7. Safe from any thread. */
public final class Histogram {
    /** The upper bounds of the buckets. One more holds the rest. */
    public static final List<Long> BOUNDS_MS = List.of(
            1L, 2L, 3L, 5L, 7L, 10L, 15L, 20L, 30L, 40L, 50L, 70L, 100L, 150L, 200L, 300L, 500L, 1000L, 2500L, 10_000L);

    private static final long[] BOUNDS_MICROS =
            BOUNDS_MS.stream().mapToLong(ms -> ms * 1000).toArray();

    public record Counts(long[] byBucket, long sumMicros) {
        public boolean isEmpty() {
            return Arrays.stream(byBucket).allMatch(count -> count == 0);
        }
    }

    private final AtomicLongArray byBucket = new AtomicLongArray(BOUNDS_MICROS.length + 1);
    private final AtomicLong sumMicros = new AtomicLong();

    void add(long micros) {
        int bucket = 0;
        while (bucket < BOUNDS_MICROS.length && micros > BOUNDS_MICROS[bucket]) {
            bucket++;
        }
        byBucket.incrementAndGet(bucket);
        sumMicros.addAndGet(Math.max(0, micros));
    }

    Counts counts() {
        return new Counts(
                IntStream.range(0, byBucket.length()).mapToLong(byBucket::get).toArray(), sumMicros.get());
    }
}
