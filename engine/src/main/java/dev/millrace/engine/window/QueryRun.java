package dev.millrace.engine.window;

import dev.millrace.engine.group.SlidingGroups;

/**
 * The next few queries to be merged into or closed. Reaching a fold's groups takes several dependent cache misses.
 * Taking a run of queries through each in turn lets the processor wait for them together.
 */
final class QueryRun {
    static final int LENGTH = 32;

    private static final int MERGE_STEPS = 2;
    private static final int PROJECTION_STEPS = 4;

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    void warmForMerge(StandingQuery[] queries, int count) {
        long read = warmFolds(queries, 0, count);
        for (int step = 0; step < MERGE_STEPS; step++) {
            for (int i = 0; i < count; i++) {
                read += queries[i].fold.warmForMerge(step);
            }
        }
        warmed = read;
    }

    void warmForClose(StandingQuery[] queries, int from, int to) {
        long read = warmFolds(queries, from, to);
        int deep = 0;
        for (int i = from; i < to; i++) {
            read += queries[i].fold.warmForClose(0) + queries[i].bounds.length;
            deep |= (queries[i].fold instanceof KeylessState ? 0 : 1) << (i - from);
        }
        for (int step = 0; step < PROJECTION_STEPS; step++) {
            for (int i = from; i < to; i++) {
                Projection projection = queries[i].projection;
                read += projection == null ? 0 : projection.warm(step);
            }
        }
        for (int step = 1; step < SlidingGroups.WARMING_STEPS; step++) {
            for (int left = deep; left != 0; left &= left - 1) {
                read += queries[from + Integer.numberOfTrailingZeros(left)].fold.warmForClose(step);
            }
        }
        warmed = read;
    }

    private static long warmFolds(StandingQuery[] queries, int from, int to) {
        long read = 0;
        for (int i = from; i < to; i++) {
            read += queries[i].id + queries[i].nextEnd;
        }
        for (int i = from; i < to; i++) {
            read += queries[i].fold.scheduledCount + queries[i].fold.effort;
        }
        return read;
    }
}
