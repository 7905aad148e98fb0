package dev.millrace.sql.plan;

import dev.millrace.records.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * Where a query's windows lie, and by which clock.
 *
 * @param watermark that of the column which the windows are on, or null for {@code accepted_at}
 * @param offsetMs how long after each multiple of the slide a window ends; less than the slide
 * @param zone if there is one, the slide, the size and the offset are in its local time
 */
public record Timing(
        @Nullable Watermark watermark,
        long offsetMs,
        @Nullable ZoneHistory zone) {
    public static final Timing PLAIN = new Timing(null, 0, null);

    public static Timing of(QueryPlan plan) {
        return plan.source() instanceof QueryPlan.Windowed windowed ? windowed.timing() : PLAIN;
    }
}
