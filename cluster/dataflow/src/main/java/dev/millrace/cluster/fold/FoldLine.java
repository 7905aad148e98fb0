package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Timings;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Lane;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The jobs for one set of queries, from when they are offered until their partials have gone out. Its owner has the workers. */
final class FoldLine {
    final FoldQueue queue;

    private final FoldContext node;
    private final ClusterView view;
    private final Scope scope;
    private final boolean isShadow;
    private final Budget budget;
    private final Consumer<LanePartial> output;
    private final MemoryAccount.Share memory;

    /** For each batch that is queued or in an open partial here, the lanes whose partials have yet to go out. */
    private final Long2IntOpenHashMap unsentLanes = new Long2IntOpenHashMap();

    private boolean tellsBudget;
    private long unfinishedWork;

    FoldLine(FoldContext node, Scope scope, Budget budget, Consumer<LanePartial> output) {
        this(node, scope, false, budget, output);
    }

    private FoldLine(FoldContext node, Scope scope, boolean isShadow, Budget budget, Consumer<LanePartial> output) {
        this.node = node;
        this.isShadow = isShadow;
        tellsBudget = !isShadow;
        this.scope = scope;
        this.budget = budget;
        this.output = output;
        view = node.ticks().view();
        memory = node.environment().memory().share(MemoryUse.FOLDS);
        queue = new FoldQueue(node.environment().clock(), view, node.tables(), budget::awaitsSplit);
    }

    /** It has its limits from the budget, and tells that nothing. */
    static FoldLine ofShadow(FoldContext node, Budget budget, Consumer<LanePartial> output) {
        return new FoldLine(node, Scope.FOUNDING, true, budget, output);
    }

    /** That too tells its budget nothing. Each fork's own rerun finds out whether it is to blame for an overflow. */
    static FoldLine ofConvoy(FoldContext node, Scope scope, Budget budget, Consumer<LanePartial> output) {
        FoldLine line = new FoldLine(node, scope, budget, output);
        line.tellsBudget = false;
        return line;
    }

    /** Takes batches of one tick, which the caller charges for. */
    void addLive(List<LoadedBatch> batches, Runnable done) {
        // A partial must not hold a batch twice.
        if (batches.stream()
                .anyMatch(batch -> unsentLanes.containsKey(batch.ref().key()))) {
            done.run();
            return;
        }
        batches.forEach(this::markUnsent);
        add(new FoldJob(batches, scope, false, nowMs(), this::send, done));
    }

    /** The same for a shadow's line, which owes nobody its partials. */
    void addShadowed(List<LoadedBatch> batches, Scope lanes, Runnable done) {
        add(new FoldJob(batches, lanes, false, nowMs(), output, done));
    }

    void addSpare(List<LoadedBatch> batches, Scope wanted, Consumer<LanePartial> to, Runnable done) {
        long bytes = FoldJob.bytesOf(batches);
        memory.take(bytes);
        add(new FoldJob(batches, wanted, true, nowMs(), to, () -> {
            memory.giveBack(bytes);
            done.run();
        }));
    }

    boolean isWorkingOn(BatchRef batch, Lane lane) {
        return (unsentLanes.get(batch.key()) & TickBatch.bitOf(lane)) != 0;
    }

    /** In rows. */
    long unfinishedWork() {
        return unfinishedWork;
    }

    /** Nothing more will be added to the live partials whose epochs end by then. */
    long closedThrough() {
        return Math.min(view.time(), queue.earliestAcceptedAt());
    }

    /** With no job, the task only finishes live partials. So does one whose job can no longer be done. */
    FoldTask taskFor(@Nullable FoldJob job) {
        return taskFor(job, closedThrough());
    }

    /** It finishes the live partials whose epochs end by this time, whether or not more will come. */
    FoldTask taskFor(@Nullable FoldJob job, long closedThrough) {
        List<FoldTask.Input> inputs = new ArrayList<>();
        if (job != null && queue.canFold(job)) {
            job.batches().forEach(batch -> inputs.add(inputOf(batch, job)));
        } else if (job != null && !job.spare()) {
            job.batches().forEach(batch -> unsentLanes.remove(batch.ref().key()));
        }
        Consumer<LanePartial> to = job != null ? job.output() : isShadow ? output : this::send;
        FoldTask task = new FoldTask(
                inputs,
                budget.ordersFor(job, job == null ? scope : job.scope(), closedThrough),
                partial -> node.environment().loop().execute(() -> to.accept(partial)));
        task.presentTime = view.time();
        task.tickPeriodMs = view.tickPeriodMs();
        task.sending = sending();
        task.spareShare = node.headway().spareShare();
        return task;
    }

    private FoldTask.Sending sending() {
        if (isShadow) {
            return FoldTask.Sending.AS_SHADOW;
        } else if (!node.headway().hasSpareCpu()) {
            return FoldTask.Sending.SPARING;
        }
        return scope.equals(Scope.FOUNDING) && view.routes().newest().hasShadows() && Shadows.fitIn(node.headway())
                ? FoldTask.Sending.SHADOWED
                : FoldTask.Sending.EARLY;
    }

    void settle(@Nullable FoldJob job, FoldTask task) {
        if (!task.orders.spare()) {
            task.abandoned.forEach(abandoned -> markSent(abandoned.lane(), abandoned.keys()));
        }
        if (task.outgrew != null && tellsBudget) {
            budget.onOutgrown(task.outgrew, task.orders);
        }
        if (job != null) {
            end(job);
        }
    }

    /** For when the workers' open partials are lost. The shards will ask for their batches again. */
    void restart() {
        unsentLanes.clear();
        queue.restart().forEach(job -> job.batches().forEach(this::markUnsent));
    }

    /** Gives up every job that no worker has. */
    void close() {
        queue.takeAll().forEach(this::end);
    }

    private void add(FoldJob job) {
        queue.add(job);
        unfinishedWork += job.work();
        node.ticks().hurry();
    }

    private void end(FoldJob job) {
        unfinishedWork -= job.work();
        job.done().run();
    }

    private FoldTask.Input inputOf(LoadedBatch batch, FoldJob job) {
        return new FoldTask.Input(
                batch.ref(),
                batch.toLoggedRows(view.catalog()),
                Objects.requireNonNull(queue.tablesOf(batch.ref(), job)));
    }

    private void markUnsent(LoadedBatch batch) {
        int lanes = batch.ref().batch().laneMask() & scope.laneMask();
        if (lanes != 0) {
            unsentLanes.put(batch.ref().key(), lanes);
        }
    }

    private void send(LanePartial partial) {
        markSent(partial.lane(), partial.covered());
        node.environment().timings().reach(Timings.Stage.FOLDED, partial.lane(), partial.epochEnd());
        output.accept(partial);
    }

    private void markSent(Lane lane, long[] keys) {
        for (long key : keys) {
            int rest = unsentLanes.remove(key) & ~TickBatch.bitOf(lane);
            if (rest != 0) {
                unsentLanes.put(key, rest);
            }
        }
    }

    private long nowMs() {
        return node.environment().clock().steadyMs();
    }
}
