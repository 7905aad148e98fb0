package dev.millrace.engine.time;

import dev.millrace.records.Watermark;

/**
 * A watermark that follows a stream's data, and that one wrong clock cannot carry off.
 *
 * <p>It trails the newest stamp that it <em>believes</em>, and never passes the log's clock. A stamp is believed if it is
 * within the longest jump of one that is. A longer jump is believed once {@value #WITNESSES} rows on end have made it,
 * as they do after a hole in the history. Until then such rows wait in their windows, and move nothing.
 *
 * <p>For each tick: judge its rows by {@link #watermark}, {@link #observe} each of its requests, then {@link #tick}.
 */
public final class DataClock {
    static final int WITNESSES = 100;
    private static final long NOTHING = -1;

    public record Saved(long watermark, long newest, int jumpedRows, long jumpedTo) {}

    private final Watermark rule;
    private long watermark;
    private long newest = NOTHING;

    /** The latest rows that were all too far ahead to believe, and how far at least. */
    private int jumpedRows;

    private long jumpedTo;

    public DataClock(Watermark rule) {
        this.rule = rule;
    }

    public DataClock(Watermark rule, Saved saved) {
        this(rule);
        watermark = saved.watermark;
        newest = saved.newest;
        jumpedRows = saved.jumpedRows;
        jumpedTo = saved.jumpedTo;
    }

    public long watermark() {
        return watermark;
    }

    /** A query that starts now has missed no believed row of a window that starts at or after this. */
    public long completeFrom() {
        return newest + 1;
    }

    public void observe(StampSummary request) {
        if (newest == NOTHING) {
            newest = request.largestRun().to();
        }
        follow(request);
        long median = request.tailMedian();
        if (median > newest + rule.maxJumpMs()) {
            jumpedTo = jumpedRows == 0 ? median : Math.min(jumpedTo, median);
            jumpedRows += request.tailRows();
            if (jumpedRows >= WITNESSES) {
                newest = Math.max(newest, jumpedTo);
                jumpedRows = 0;
                follow(request);
            }
        } else if (median >= watermark) {
            jumpedRows = 0;
        }
    }

    /** Returns whether the watermark moved. */
    public boolean tick(long acceptedAt) {
        long before = watermark;
        watermark = Math.max(watermark, rule.behind(Math.min(newest, acceptedAt)));
        return watermark > before;
    }

    /** Whether later ticks can move the watermark with no more rows. */
    public boolean awaitsClock() {
        return rule.behind(newest) > watermark;
    }

    public Saved save() {
        return new Saved(watermark, newest, jumpedRows, jumpedTo);
    }

    private void follow(StampSummary request) {
        for (StampSummary.Run run : request.runs()) {
            if (run.from() <= newest + rule.maxJumpMs()) {
                newest = Math.max(newest, run.to());
            }
        }
    }
}
