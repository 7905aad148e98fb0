package dev.millrace.sql.plan;

import dev.millrace.records.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * Where a query's windows lie, and by which clock.
 *
 * @param watermark that of the column which the windows are on, or null for {@code accepted_at}
 * @param layout the {@link #offsetMs}, and above it a bit for each shape. A plan's stored form is fixed, and has no other room for those
 * @param zone if there is one, the slide, the size and the offset are in its local time
 */
public record Timing(
        @Nullable Watermark watermark,
        long layout,
        @Nullable ZoneHistory zone) {
    public static final Timing PLAIN = new Timing(null, 0, null);

    private static final long CUMULATIVE = 1L << 40;
    private static final long MONTHLY = 1L << 41;
    private static final long TRAILING = 1L << 42;

    public static Timing of(QueryPlan plan) {
        return plan.source() instanceof QueryPlan.Windowed windowed ? windowed.timing() : PLAIN;
    }

    /** How long after each multiple of the slide a window ends. If they are cumulative or monthly, how much later each period starts. */
    public long offsetMs() {
        return layout % CUMULATIVE;
    }

    /** Each window starts with its period, which is a size long, and they end a slide apart. */
    public boolean isCumulative() {
        return (layout & CUMULATIVE) != 0;
    }

    /** The size is a calendar month, and is given as 31 days. So is the slide, unless they are cumulative. */
    public boolean isMonthly() {
        return (layout & MONTHLY) != 0;
    }

    public Timing shaped(boolean cumulative, boolean monthly) {
        return new Timing(watermark, offsetMs() | (cumulative ? CUMULATIVE : 0) | (monthly ? MONTHLY : 0), zone);
    }

    /**
     * For the windows of a {@link QueryPlan.Sequence} that must see the readings at each multiple of its slide. They end 1 ms after those,
     * and are read as if they ended on them. So their readers' time trails the watermark by that much.
     */
    public static Timing trailing(Watermark watermark) {
        return new Timing(watermark, TRAILING | 1, null);
    }

    /** See {@link #trailing}. It is 0 for any other windows. */
    public long trailMs() {
        return (layout & TRAILING) == 0 ? 0 : offsetMs();
    }

    public Timing on(Watermark other) {
        return new Timing(other, layout, zone);
    }
}
