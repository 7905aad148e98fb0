package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.engine.Lane;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's work as one of the {@link Shadows}. It borrows a worker that the node's own batches do not need, so it never waits for them,
 * nor they for it. Anything here may be left undone, and nothing that overflows here has a query split off.
 */
final class ShadowLine {
    /** Some tens of milliseconds of work. A shadow that is further behind is of no use. */
    private static final long MOST_WORK_IN_HAND = 500_000;

    private final FoldContext node;
    private final FoldLine line;
    private final MemoryAccount.Share memory;
    private @Nullable FoldWorker borrowed;

    /** A partial that lacks some batches seldom helps, so whether there is CPU is asked once for each long pane. */
    private long paneEnd;

    private boolean hasCpuForPane;

    ShadowLine(FoldContext node, Budget budget, Consumer<LanePartial> output) {
        this.node = node;
        line = FoldLine.ofShadow(node, budget, partial -> output.accept(partial.asSpare()));
        memory = node.environment().memory().share(MemoryUse.FOLDS);
    }

    boolean has(FoldWorker worker) {
        return worker == borrowed;
    }

    /** Takes batches of one tick, and returns the rows of those that it will fold. The worker must be the same until it is given back. */
    long offer(List<LoadedBatch> held, FoldWorker idle) {
        long acceptedAt = held.get(0).ref().acceptedAt();
        Scope scope = Shadows.scopeAt(acceptedAt);
        List<LoadedBatch> batches = held.stream()
                .filter(batch -> (batch.ref().batch().laneMask() & scope.laneMask()) != 0)
                .toList();
        if (paneEnd != Lane.LONG_PANES.epochEnd(acceptedAt)) {
            paneEnd = Lane.LONG_PANES.epochEnd(acceptedAt);
            hasCpuForPane = Shadows.fitIn(node.headway());
        }
        long bytes = FoldJob.bytesOf(batches);
        if (batches.isEmpty()
                || !hasCpuForPane
                || line.unfinishedWork() > MOST_WORK_IN_HAND
                || memory.usedBytes() + bytes > memory.limitBytes() / 4
                || (borrowed == null && idle.hasPartialsDueBy(Long.MAX_VALUE))) {
            return 0;
        }
        borrowed = idle;
        memory.take(bytes);
        line.addShadowed(batches, scope, () -> memory.giveBack(bytes));
        return BatchRef.rowsIn(batches.stream().map(LoadedBatch::ref).toList());
    }

    /** See {@link FoldStage#run}. {@code afterEach} is given the rows of each task. */
    void run(LongConsumer afterEach) {
        FoldWorker worker = borrowed;
        if (worker == null) {
            return;
        }
        line.queue.review();
        for (FoldJob job = line.queue.takeAhead(); job != null; job = line.queue.takeAhead()) {
            start(job, line.taskFor(job), worker, afterEach);
        }
        if (worker.hasPartialsDueBy(line.closedThrough())) {
            start(null, line.taskFor(null), worker, afterEach);
        }
    }

    /** Whatever the worker is given from now on finds none of the shadow's partials there. */
    void giveBack() {
        if (borrowed != null && borrowed.hasPartialsDueBy(Long.MAX_VALUE)) {
            start(null, line.taskFor(null, Long.MAX_VALUE), borrowed, rows -> {});
        }
        forget();
    }

    /** For when the worker has been retired. */
    void forget() {
        borrowed = null;
        line.close();
    }

    private void start(@Nullable FoldJob job, FoldTask task, FoldWorker worker, LongConsumer then) {
        worker.expect(task);
        worker.step(task, Long.MAX_VALUE, step -> {
            line.settle(job, task);
            then.accept(job == null ? 0 : job.rows());
        });
    }
}
