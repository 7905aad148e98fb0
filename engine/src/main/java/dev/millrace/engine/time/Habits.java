package dev.millrace.engine.time;

/** How a stream's believed stamps and its requests have lately come, which says what is unusual for it. */
public final class Habits {
    /** With fewer rows behind it, a stream has no habits that a stamp could break. */
    static final int SETTLED_ROWS = 20;

    private static final long LEAST_LULL_MS = 2_000;
    private static final long LONGEST_LULL_MS = 60_000;

    public record Saved(long[] steps, int rows, long advancedAt, long requestAt, long[] intervals) {}

    /** The last three steps of the newest believed stamp, and the last two intervals between requests. The newest are first. */
    private final long[] steps;

    private final long[] intervals;
    private int rows;
    private long advancedAt;
    private long requestAt;

    Habits() {
        this(new Saved(new long[3], 0, 0, 0, new long[2]));
    }

    Habits(Saved saved) {
        steps = saved.steps.clone();
        rows = saved.rows;
        advancedAt = saved.advancedAt;
        requestAt = saved.requestAt;
        intervals = saved.intervals.clone();
    }

    Saved save() {
        return new Saved(steps.clone(), rows, advancedAt, requestAt, intervals.clone());
    }

    void noteRequest(long now) {
        advancedAt = advancedAt == 0 ? now : advancedAt;
        if (now > requestAt) {
            push(intervals, requestAt == 0 ? 0 : now - requestAt);
            requestAt = now;
        }
    }

    /** The cluster may be holding a request up, so the stream has not paused. */
    void noteDelay(long now) {
        requestAt = Math.max(requestAt, now);
    }

    void skipIntervalOver(long stalledAt, long now) {
        if (requestAt > 0 && stalledAt > requestAt) {
            noteDelay(now);
        }
    }

    void noteRows(int count) {
        rows = Math.min(SETTLED_ROWS, rows + count);
    }

    /** The newest believed stamp has just taken so many steps of this length. */
    void noteSteps(long lengthMs, int count) {
        for (int step = 0; step < Math.min(count, steps.length); step++) {
            push(steps, lengthMs);
        }
        advancedAt = requestAt;
    }

    /** The middle one of the last three steps, so that one hole does not change it. */
    long stride() {
        return Math.max(Math.min(steps[0], steps[1]), Math.min(Math.max(steps[0], steps[1]), steps[2]));
    }

    /** Live data keeps pace with the clock, so the time since the last step is no part of a jump. */
    boolean isUnusual(long jumpMs) {
        return rows >= SETTLED_ROWS && jumpMs - (requestAt - advancedAt) > StampSummary.farFor(stride());
    }

    /** By then, with no further request, the stream has paused for longer than it does between two. */
    long lullAt() {
        long usualMs = Math.min(intervals[0], intervals[1]);
        return requestAt + Math.max(LEAST_LULL_MS, Math.min(LONGEST_LULL_MS, 4 * usualMs));
    }

    private static void push(long[] newestFirst, long value) {
        System.arraycopy(newestFirst, 0, newestFirst, 1, newestFirst.length - 1);
        newestFirst[0] = value;
    }
}
