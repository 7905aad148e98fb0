package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Batches to fold, in order of tick.
 *
 * @param spareLanes null for a live job, which adds to the open partials; a spare one has partials of its own
 * @param then takes the partials that the job finished
 */
record FoldJob(
        List<LoadedBatch> batches, @Nullable Integer spareLanes, long queuedAtMs, Consumer<List<LanePartial>> then) {
    BatchRef first() {
        return batches.get(0).ref();
    }

    long newestTickIndex() {
        return batches.get(batches.size() - 1).ref().tickIndex();
    }

    long work() {
        return FoldStage.workOf(batches.stream().map(LoadedBatch::ref).toList());
    }

    long bytes() {
        return batches.stream().mapToLong(batch -> batch.rows().length()).sum();
    }
}
