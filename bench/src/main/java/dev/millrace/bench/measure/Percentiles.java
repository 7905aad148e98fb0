package dev.millrace.bench.measure;

import org.HdrHistogram.Histogram;

/** A spread of times, in milliseconds. All are 0 if there are no samples. */
public record Percentiles(long samples, long p50, long p99, long p999, long max) {
    public static Percentiles of(Histogram histogram) {
        return new Percentiles(
                histogram.getTotalCount(),
                histogram.getValueAtPercentile(50),
                histogram.getValueAtPercentile(99),
                histogram.getValueAtPercentile(99.9),
                histogram.getMaxValue());
    }
}
