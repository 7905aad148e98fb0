package dev.millrace.engine.time;

import org.jspecify.annotations.Nullable;

/**
 * A stretch {@code [from, to)} between two ticks in which the log's clock stood still. Whatever was sent in it was
 * refused, or stamped at its end.
 */
public record Gap(long from, long to) {
    /** A key that missed a reading is right again at its next, and meters commonly report this often. */
    public static final long NEXT_READING_MS = 15 * 60_000;

    /** Ticks this far apart, or less, leave no gap. */
    public static final long TOLERANCE_MS = 1000;

    /** The shortest stretch that holds both. */
    public Gap joinedWith(Gap other) {
        return new Gap(Math.min(from, other.from), Math.max(to, other.to));
    }

    /** The gap between two consecutive ticks, if they leave one. Before the first tick the time is 0. */
    public static @Nullable Gap between(long previousTickTime, long tickTime) {
        return previousTickTime > 0 && tickTime - previousTickTime > TOLERANCE_MS
                ? new Gap(previousTickTime, tickTime)
                : null;
    }
}
