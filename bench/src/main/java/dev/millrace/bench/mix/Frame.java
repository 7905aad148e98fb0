package dev.millrace.bench.mix;

import dev.millrace.bench.workload.Query;
import org.jspecify.annotations.Nullable;

/**
 * Where windows start and end. The slide divides the size.
 *
 * @param cumulates whether each window is its period so far
 * @param stamp the measured time, if they are not on accepted_at
 */
record Frame(
        int slideMs,
        int sizeMs,
        boolean cumulates,
        @Nullable Num stamp) {
    Frame(int slideMs, int sizeMs) {
        this(slideMs, sizeMs, false, null);
    }

    static Frame soFar(int slideMs, int sizeMs) {
        return new Frame(slideMs, sizeMs, true, null);
    }

    Frame on(Num measured) {
        return new Frame(slideMs, sizeMs, cumulates, measured);
    }

    long startOf(long end) {
        return cumulates ? end - 1 - (end - 1) % sizeMs : end - sizeMs;
    }

    String source(String stream) {
        String clock = stamp == null ? "accepted_at" : stamp.sql();
        return cumulates
                ? "CUMULATE(%s, %s, %s, %s)".formatted(stream, clock, Query.interval(slideMs), Query.interval(sizeMs))
                : Query.windows(stream, clock, slideMs, sizeMs);
    }
}
