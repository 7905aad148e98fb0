package dev.millrace.bench.measure;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Delays by the second in which they were due. Seconds count from the storm's onset, so the warm-up's are negative. */
public final class Seconds {
    private final NavigableMap<Long, Histogram> bySecond = new TreeMap<>();

    void add(long second, long delayMs) {
        at(second).recordValue(delayMs);
    }

    void addAll(Seconds other) {
        other.bySecond.forEach((second, histogram) -> at(second).add(histogram));
    }

    public Percentiles of(long first, long count) {
        Histogram span = histogram();
        bySecond.subMap(first, first + count).values().forEach(span::add);
        return Percentiles.of(span);
    }

    List<Long> p99OfEach(long count) {
        return LongStream.range(0, count)
                .mapToObj(second -> of(second, 1).p99())
                .toList();
    }

    /** The stretch of this width, sliding by a second through a span, that has the highest p99. */
    public Percentiles worst(long first, long count, long width) {
        return LongStream.rangeClosed(first, first + Math.max(0, count - width))
                .mapToObj(from -> of(from, Math.min(width, count)))
                .max(Comparator.comparingLong(Percentiles::p99))
                .orElseThrow();
    }

    /**
     * By how much the typical delay in the last third of a span exceeds the lower of the other thirds'. A spike does not
     * move it, and one at the onset cannot hide a queue that builds afterwards.
     */
    public long growthMs(long first, long count) {
        long third = count / 3;
        long earlier = Math.min(typicalMs(first, third), typicalMs(first + third, third));
        return typicalMs(first + count - third, third) - earlier;
    }

    /** The median of the seconds' medians. */
    private long typicalMs(long first, long count) {
        long[] medians = bySecond.subMap(first, first + count).values().stream()
                .mapToLong(second -> second.getValueAtPercentile(50))
                .sorted()
                .toArray();
        return medians.length == 0 ? 0 : medians[medians.length / 2];
    }

    private Histogram at(long second) {
        return bySecond.computeIfAbsent(second, unused -> histogram());
    }

    /** Within 1%, rounded up, since a long run has thousands of these. */
    private static Histogram histogram() {
        return new Histogram(2);
    }
}
