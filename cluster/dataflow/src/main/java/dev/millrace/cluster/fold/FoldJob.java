package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import java.util.List;
import java.util.function.Consumer;

/**
 * Batches to fold, in order of tick.
 *
 * @param spare it is a rerun, with partials of its own. A live job adds to those that are open
 * @param done always runs, even if the job is given up
 */
record FoldJob(
        List<LoadedBatch> batches,
        Scope scope,
        boolean spare,
        long queuedAtMs,
        Consumer<LanePartial> output,
        Runnable done) {
    /** What a job costs besides its rows, counted in rows. */
    private static final int ROWS_PER_JOB = 2000;

    BatchRef first() {
        return batches.get(0).ref();
    }

    long newestTickIndex() {
        return batches.get(batches.size() - 1).ref().tickIndex();
    }

    long rows() {
        return work() - ROWS_PER_JOB;
    }

    /** In rows. */
    long work() {
        return workOf(batches);
    }

    static long workOf(List<LoadedBatch> batches) {
        long rows = ROWS_PER_JOB;
        for (LoadedBatch batch : batches) {
            rows += batch.ref().batch().rowCount();
        }
        return rows;
    }

    static long bytesOf(List<LoadedBatch> batches) {
        long bytes = 0;
        for (LoadedBatch batch : batches) {
            bytes += batch.rows().length();
        }
        return bytes;
    }
}
