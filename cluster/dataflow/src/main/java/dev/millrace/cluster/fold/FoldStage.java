package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Headway;
import dev.millrace.cluster.runtime.LearningCost;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.RoutePlan;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.MegaGraph;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's instance of the match and fold steps. The founding shards' jobs wait in one line, oldest first, in front of a few
 * {@link FoldWorker}s. Each busy worker makes its own partials, so no more of them work than the load needs.
 */
public final class FoldStage {

    private static final int MOST_WORKERS = 6;

    /** An idle worker learns of a burst of queries at this pace, which leaves the CPU to those that have batches to fold. */
    private static final int CHANGES_A_TICK = 128;

    /** Ticks without batches are far apart, and whatever a worker has not learnt by then holds up its first batch. */
    private static final int CHANGES_AN_EMPTY_TICK = 2048;

    /** Enough for the queries that come and go all the time. */
    private static final int CHANGES_OUT_OF_TURN = 8;

    /** With jobs in hand, a worker need not stand idle until the loop has heard of the last. */
    private static final int MOST_JOBS_IN_HAND = 8;

    /** A job in hand is folded with the queries as they were, so none must wait behind one that may lead to a split. */
    private static final long MOST_BYTES_IN_HAND = 1 << 20;

    private final Environment environment;
    private final ClusterView view;
    private final TableSource tables;
    private final Headway headway;
    private final LearningCost learning;
    private final Budget budget;
    private final FoldLine line;
    private final ShadowLine shadows;
    private final ForkFolds forks;
    private final WorkerDemand demand;
    private final Practice practice;
    private final FailedStarts failedStarts;

    /** Of those that may take the node's own batches. One more may follow them, for shadows alone. */
    private final int workerCount;

    private final List<FoldWorker> workers = new ArrayList<>();

    /** The output takes first runs, and the spares that it makes as one of the {@link Shadows} */
    public FoldStage(
            Environment environment,
            TickLink ticks,
            TableSource tables,
            Headway headway,
            LearningCost learning,
            Consumer<LanePartial> output) {
        this.environment = environment;
        this.tables = tables;
        this.headway = headway;
        this.learning = learning;
        view = ticks.view();
        FoldContext node = new FoldContext(environment, ticks, tables, headway);
        budget = Budget.ofFoundingShards(ticks, environment.clock(), environment.memory());
        line = new FoldLine(node, Scope.FOUNDING, budget, output);
        shadows = new ShadowLine(node, budget, output);
        forks = new ForkFolds(node, output);
        demand = new WorkerDemand(environment.clock(), headway::hasSpareCpu);
        workerCount = Math.max(
                1,
                Math.min(
                        Math.min(MOST_WORKERS, environment.cpuCount()),
                        Budget.foundingWorkersIn(environment.memory())));
        failedStarts = new FailedStarts(environment, ticks);
        practice = new Practice(workerCount);
        tables.onProgress(() -> {
            if (line.queue.awaitsTables()) {
                run();
            }
        });
    }

    /** Folds batches of one tick into the partials that go to the shards. {@code done} always runs, and waits for no fork. */
    public void fold(List<LoadedBatch> batches, Runnable done) {
        if (failedStarts.rulesOut(batches)) {
            // The shards will ask for them again.
            done.run();
            return;
        }
        demand.onOffered(FoldJob.workOf(batches));
        MemoryAccount.Share memory = environment.memory().share(MemoryUse.FOLDS);
        long bytes = FoldJob.bytesOf(batches);
        memory.take(bytes);
        line.addLive(batches, () -> {
            memory.giveBack(bytes);
            done.run();
        });
        forks.offer(batches);
    }

    /** Folds other nodes' batches of one tick as their shadow, if it has a worker and the CPU to spare. Returns the rows that it will. */
    public long shadow(List<LoadedBatch> batches) {
        return neededWorkers() < workers.size() && !failedStarts.rulesOut(batches)
                ? shadows.offer(batches, workers.get(workers.size() - 1))
                : 0;
    }

    /**
     * Folds batches of one epoch, in order of tick, into spare partials for a fork, or for all the founding shards of a lane. Some or
     * all may be left out, if they overflow or this node lacks what they need.
     *
     * @param partitions those that wait for it, which may be all that it serves
     */
    public void foldAgain(
            ShardId shard,
            Collection<Integer> partitions,
            List<LoadedBatch> batches,
            Consumer<LanePartial> output,
            Runnable done) {
        Scope lane = Scope.FOUNDING.in(TickBatch.bitOf(shard.lane()));
        if (!failedStarts.mayLearn()) {
            done.run();
        } else if (shard.isForked()) {
            forks.foldAgain(shard, batches, output, done);
        } else if (failedStarts.rulesOut(batches)
                || batches.stream()
                        .anyMatch(batch -> budget.isUnavoidable(batch.ref().acceptedAt())
                                || tables.isStuckFor(batch.ref(), lane::serves))) {
            forks.foldApart(
                    partitions.stream()
                            .map(each -> new ShardId(shard.lane(), each))
                            .toList(),
                    batches,
                    output,
                    done);
        } else {
            line.addSpare(batches, lane, output, done);
            startJobs();
        }
    }

    /** Whether a partial for the shard that covers the batch is still to go out from here. */
    public boolean isWorkingOn(ShardId shard, BatchRef batch) {
        return shard.isForked() ? forks.isWorkingOn(shard, batch) : line.isWorkingOn(batch, shard.lane());
    }

    /** Whether a batch of this one's epoch has proved too much for one partial of the shard, so that its replicas must read the epoch in parts. */
    public boolean leavesToParts(ShardId shard, BatchRef batch) {
        return shard.isForked() && forks.leavesToParts(shard, batch);
    }

    /** The same for all the slices that one pass would serve. */
    public ShardId servedAs(ShardId shard) {
        return shard.isForked() ? forks.servedAs(shard) : shard;
    }

    public FailedStarts failedStarts() {
        return failedStarts;
    }

    /** Whether there is memory for more work for forks. */
    public boolean hasRoomForForks() {
        return forks.hasRoom();
    }

    /** A graph takes a while to build, so they are all kept up before any batch comes. */
    private void prepare() {
        int wanted = workerCount == 1 && mayBeShadow() ? 2 : workerCount;
        if (workers.size() < wanted && failedStarts.mayLearn()) {
            Consumer<MegaGraph> standingQueries = FoundingQueries.in(view, failedStarts::passesOver);
            LongSupplier cpuNanos = environment.clock()::threadCpuNanos;
            practice.onChanges(workers.isEmpty() ? view.catalog().queries().size() : 0);
            while (workers.size() < wanted) {
                FoldWorker worker = new FoldWorker(
                        environment.newCpuQueue(), ClusterView.PARTITIONS, cpuNanos, learning, environment);
                long textBytes = Budget.textBytesOf(workers.size(), environment.memory());
                worker.change(standingQueries.andThen(graph -> graph.rememberTextsIn(textBytes)));
                workers.add(worker);
            }
        }
    }

    private boolean mayBeShadow() {
        return view.topology().active().size() >= RoutePlan.LEAST_FOLDERS_FOR_SHADOWS
                && Budget.foundingWorkersIn(environment.memory()) > 1;
    }

    private int neededWorkers() {
        int needed = Math.min(workerCount, demand.workersFor(line.unfinishedWork()));
        return needed == 1 || workers.isEmpty() ? needed : Math.min(needed, readyWorkers());
    }

    /** How many come before the first that is far behind. */
    private int readyWorkers() {
        int ready = 0;
        while (ready < workers.size() && !isFarBehind(workers.get(ready))) {
            ready++;
        }
        return ready;
    }

    /** A job would wait for it to learn its queries for far longer than for the first worker. */
    private boolean isFarBehind(FoldWorker worker) {
        return worker.changesBehind() > workers.get(0).changesBehind() + CHANGES_AN_EMPTY_TICK;
    }

    /**
     * Every worker plans every query, and the first rows need only the first worker. So the others learn a burst one after another, and
     * only with CPU to spare unless the load calls for them.
     */
    private void catchUp(boolean isTickEmpty) {
        int wanted = demand.workersFor(line.unfinishedWork());
        boolean hasTurn = true;
        for (int number = 0; number < workers.size(); number++) {
            FoldWorker worker = workers.get(number);
            boolean isFree = !isTickEmpty || worker.isIdle();
            boolean learns = number < wanted || (hasTurn && isFree && (isTickEmpty || headway.hasSpareCpu()));
            boolean hurries = isTickEmpty || (number < wanted && isFarBehind(worker) && worker.isIdle());
            worker.catchUp(!learns ? CHANGES_OUT_OF_TURN : hurries ? CHANGES_AN_EMPTY_TICK : CHANGES_A_TICK);
            hasTurn &= isFree && worker.changesBehind() == 0;
        }
    }

    /** Call before any of the tick's batches is given to this stage, and {@link #run} after the last. */
    public void learn(Tick tick) {
        if (!tick.changes().isEmpty() && !workers.isEmpty()) {
            List<Backlog.Update> changes = FoundingQueries.after(tick, view);
            workers.forEach(worker -> worker.changeSoon(changes));
            practice.onChanges(changes.size());
        }
        catchUp(tick.batches().isEmpty());
        failedStarts.onTick(workers.isEmpty() ? null : workers.get(0));
        prepare();
        forks.learn(tick);
        // By the next turn the tick's own batches have been offered, and can join the partials that it closes.
        forks.runSoon();
    }

    /** Open partials are lost with the old graphs, and the shards will ask for their batches again. */
    public void onViewReplaced() {
        workers.forEach(FoldWorker::retire);
        workers.clear();
        line.restart();
        shadows.forget();
        forks.onViewReplaced();
    }

    /** Starts the jobs that can start, and sends the partials that nothing more will be added to. */
    public void run() {
        line.queue.review();
        startJobs();
        long closedThrough = line.closedThrough();
        for (FoldWorker worker : workers) {
            if (worker.hasPartialsDueBy(closedThrough) && !shadows.has(worker)) {
                start(null, worker);
            }
        }
        shadows.run(rows -> {
            practice.onFolded(workerCount - 1, workers.size() == workerCount ? rows : 0);
            run();
        });
    }

    /** The CPU time that folding has lately taken. */
    public double cpuMsPerRow() {
        return demand.cpuMsPerRow();
    }

    private void startJobs() {
        if (line.queue.isEmpty()) {
            return;
        }
        prepare();
        List<FoldWorker> needed = workers.subList(0, neededWorkers());
        if (needed.size() == workers.size()) {
            shadows.giveBack();
        }
        for (FoldWorker worker : workers.subList(0, workerCount)) {
            FoldJob job = worker.taskCount() == 0 && !isFarBehind(worker)
                    ? line.queue.takeNext(needed.contains(worker))
                    : null;
            if (job != null) {
                start(job, worker);
            }
        }
        while (true) {
            FoldWorker leastBusy = Collections.min(needed, Comparator.comparingInt(FoldWorker::taskCount));
            boolean hasRoom = leastBusy.taskCount() < MOST_JOBS_IN_HAND && leastBusy.bytesInHand() < MOST_BYTES_IN_HAND;
            FoldJob job = hasRoom ? line.queue.takeAhead() : null;
            if (job == null) {
                return;
            }
            start(job, leastBusy);
        }
    }

    private void start(@Nullable FoldJob job, FoldWorker worker) {
        FoldTask task = line.taskFor(job);
        worker.expect(task);
        worker.step(task, Long.MAX_VALUE, step -> {
            if (job != null) {
                demand.onDone(workers.indexOf(worker), job.work(), step.cpuNanos());
            }
            line.settle(job, task);
            run();
            if (job != null && workers.contains(worker)) {
                practice.onFolded(workers.indexOf(worker), job.rows());
            }
            if (job != null && !job.spare() && task.outgrew == null && line.unfinishedWork() == 0) {
                practise(job.batches().subList(0, 1));
            }
        });
    }

    /** Has an idle worker fold the batch into partials that go nowhere, if one is due to. */
    private void practise(List<LoadedBatch> batch) {
        long nowMs = environment.clock().steadyMs();
        FoldJob job = new FoldJob(batch, Scope.FOUNDING, true, nowMs, partial -> {}, () -> {});
        int chosen = practice.choose(demand.workersFor(0), readyWorkers(), job.rows(), nowMs);
        if (chosen != Practice.NOBODY) {
            MemoryAccount.Share memory = environment.memory().share(MemoryUse.FOLDS);
            memory.take(FoldJob.bytesOf(batch));
            workers.get(chosen).step(line.taskFor(job), Long.MAX_VALUE, step -> {
                memory.giveBack(FoldJob.bytesOf(batch));
                run();
            });
        }
    }
}
