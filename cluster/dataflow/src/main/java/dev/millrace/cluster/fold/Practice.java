package dev.millrace.cluster.fold;

import java.util.Arrays;

/**
 * Chooses when an idle worker folds a copy of a batch, for nothing. Much of an index is built by the first rows that use it, which takes a
 * tenth of a second or more for 40,000 queries. A worker that is first called on in a storm would spend that when it can least be spared.
 */
final class Practice {
    static final int NOBODY = -1;

    /** So few queries are indexed in a few milliseconds. */
    private static final int FEWEST_ROWS = 4096;

    private static final int MOST_ROWS = 1 << 16;
    private static final long GAP_MS = 500;

    /** By worker, how many rows it lacks: one for each change to its queries. Later rows still refine the index, at little cost. */
    private final long[] lacking;

    private long nextAtMs = Long.MIN_VALUE;

    Practice(int workers) {
        lacking = new long[workers];
    }

    void onChanges(long count) {
        Arrays.setAll(lacking, worker -> Math.min(MOST_ROWS, lacking[worker] + count));
    }

    void onFolded(int worker, long rows) {
        lacking[worker] = Math.max(0, lacking[worker] - rows);
    }

    /** Which of the two workers that would be called on next is to take a batch of so many rows now, or {@link #NOBODY}. Only the first so many know their queries. */
    int choose(int busyWorkers, int readyWorkers, long rows, long nowMs) {
        for (int worker = busyWorkers;
                worker < Math.min(Math.min(lacking.length, readyWorkers), busyWorkers + 2);
                worker++) {
            if (lacking[worker] > FEWEST_ROWS && rows <= MOST_ROWS && nowMs >= nextAtMs) {
                nextAtMs = nowMs + GAP_MS;
                onFolded(worker, rows);
                return worker;
            }
        }
        return NOBODY;
    }
}
