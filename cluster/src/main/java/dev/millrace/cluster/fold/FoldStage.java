package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Lane;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's instance of the match and fold steps: a queue of jobs, oldest first, in front of a few {@link Folder}s.
 * Each busy folder makes its own partials, so no more of them work than the load needs.
 */
public final class FoldStage {
    /** What a job costs besides its rows, counted in rows. */
    private static final int ROWS_PER_JOB = 2000;

    /** With jobs in hand, a folder need not stand idle until the loop has heard of the last. */
    private static final int MOST_JOBS_IN_HAND = 8;

    private final Environment environment;
    private final TickLink ticks;
    private final Remit remit;
    private final FoldQueue queue;
    private final FoldPace pace;
    private final FolderDemand demand;
    private final ClusterView view;
    private final Consumer<LanePartial> output;

    private final List<Folder> folders = new ArrayList<>();
    private final Deque<FoldJob> liveInHand = new ArrayDeque<>();

    /** For each batch that is queued or in an open partial here, the lanes whose partials have yet to go out. */
    private final Long2IntOpenHashMap unsentLanes = new Long2IntOpenHashMap();

    private Consumer<List<LoadedBatch>> sharer = batches -> {};
    private long moreExpectedFrom = Long.MAX_VALUE;
    private long unfinishedWork;
    private long queuedBytes;

    public FoldStage(Environment environment, TickLink ticks, Remit remit, Consumer<LanePartial> output) {
        this.environment = environment;
        this.ticks = ticks;
        this.output = output;
        view = ticks.view();
        this.remit = remit;
        queue = new FoldQueue(environment.clock(), view, remit.tables());
        pace = new FoldPace(environment.clock());
        demand = new FolderDemand(environment.clock());
        remit.tables().onProgress(() -> {
            if (queue.awaitsTables()) {
                run();
            }
        });
    }

    /** The cost of one job of these batches, in rows. */
    public static long workOf(List<BatchRef> batches) {
        return workOf(BatchRef.rowsIn(batches), 1);
    }

    public static long workOf(long rows, int jobs) {
        return rows + (long) jobs * ROWS_PER_JOB;
    }

    /** Shows each live job to others too, who fold its batches for the lanes outside this stage's remit. */
    public void shareJobsWith(Consumer<List<LoadedBatch>> others) {
        sharer = others;
    }

    /** Folds batches of one tick into the partials that go to the shards when their epochs end. */
    public void fold(List<LoadedBatch> batches, Runnable done) {
        // A message can be repeated, and a partial must not hold a batch twice.
        if (batches.stream()
                .anyMatch(batch -> unsentLanes.containsKey(batch.ref().key()))) {
            done.run();
            return;
        }
        sharer.accept(batches);
        demand.onOffered(workOf(batches.stream().map(LoadedBatch::ref).toList()));
        batches.forEach(this::markUnsent);
        enqueue(batches, null, partials -> {
            partials.forEach(this::send);
            done.run();
        });
    }

    /** Folds batches, in order of tick, into spare partials. There are none if the log has been cut past them. */
    public void foldAlone(List<LoadedBatch> batches, int laneMask, Consumer<List<LanePartial>> then) {
        enqueue(batches, laneMask, then);
    }

    /** Gives the partials back unmerged if this node does not know the queries of their ticks. */
    public void combine(List<LanePartial> partials, Consumer<List<LanePartial>> then) {
        prepare();
        LanePartial first = partials.get(0);
        boolean knowsQueries =
                first.lane().epochStart(first.epochEnd() - 1) >= view.cut().time()
                        && partials.stream().allMatch(partial -> partial.newestTickIndex() <= view.tickIndex() + 1);
        if (partials.size() == 1 || !knowsQueries) {
            then.accept(partials);
            return;
        }
        folders.get(folders.size() - 1).combine(partials, merged -> {
            then.accept(List.of(merged));
            run();
        });
    }

    public boolean isWorkingOn(BatchRef batch, Lane lane) {
        return (unsentLanes.get(batch.key()) & TickBatch.bitOf(lane)) != 0;
    }

    /** Keeps the partials of this instant's epoch open. Many small ones would cost every replica more than the folds. */
    public void expectMoreFrom(long acceptedAt) {
        moreExpectedFrom = acceptedAt;
    }

    public boolean isFull() {
        return queuedBytes > remit.budgetBytes();
    }

    /** How long a new job would wait. A node that has just turned slow knows it first by the age of its jobs. */
    public double backlogMs() {
        return Math.max(queueMs(), queue.ageMs(liveInHand.peek()));
    }

    /** With all folders at work. */
    public double msPerRow() {
        return pace.msPerRow() / folderCount();
    }

    /** The backlog that routing has not relieved. One job that is stuck in a folder is no reason to refuse records. */
    public double queueMs() {
        return Math.max(unfinishedWork * msPerRow() + queue.tableWaitMs(), queue.liveWaitMs());
    }

    /** Builds the graphs. In a large cluster most nodes never fold, so it waits for a sign that this one will. */
    public void prepare() {
        while (folders.size() < folderCount()) {
            folders.add(new Folder(remit, view, environment.clock()));
        }
    }

    /** Call before any of the tick's batches is given to this stage, and {@link #run} after the last. */
    public void learn(Tick tick) {
        if (!tick.changes().isEmpty()) {
            folders.forEach(folder -> folder.apply(tick.changes()));
        }
        if (view.roles().combiners().isEmpty()) {
            prepare();
        }
    }

    /** Open partials are lost with the old graphs, and the shards will ask for their batches again. */
    public void onViewReplaced() {
        folders.clear();
        unsentLanes.clear();
        queue.restart().forEach(job -> job.batches().forEach(this::markUnsent));
    }

    /** Starts the jobs that can start, and sends the partials that nothing more will be added to. */
    public void run() {
        queue.review();
        if (!queue.isEmpty()) {
            prepare();
            startJobs();
        }
        long closedThrough = closedThrough();
        for (Folder folder : folders) {
            if (folder.hasPartialsEndingBy(closedThrough)) {
                folder.fold(List.of(), view.catalog(), closedThrough, partials -> {
                    partials.forEach(this::send);
                    run();
                });
            }
        }
    }

    private void enqueue(List<LoadedBatch> batches, @Nullable Integer spareLanes, Consumer<List<LanePartial>> then) {

        FoldJob job = new FoldJob(batches, spareLanes, environment.clock().steadyMs(), then);
        queue.add(job);
        unfinishedWork += job.work();
        queuedBytes += job.bytes();
        ticks.hurry();
    }

    private void startJobs() {
        List<Folder> needed = folders.subList(0, Math.min(folders.size(), demand.foldersFor(unfinishedWork)));
        for (Folder folder : folders) {
            FoldJob job = folder.taskCount() == 0 ? queue.takeNext(needed.contains(folder)) : null;
            if (job != null) {
                start(job, folder);
            }
        }
        while (true) {
            Folder leastBusy = Collections.min(needed, Comparator.comparingInt(Folder::taskCount));
            FoldJob job = leastBusy.taskCount() < MOST_JOBS_IN_HAND ? queue.takeAhead() : null;
            if (job == null) {
                return;
            }
            start(job, leastBusy);
        }
    }

    private void start(FoldJob job, Folder folder) {
        long startedNanos = environment.clock().steadyNanos();
        Consumer<List<LanePartial>> finish = partials -> {
            pace.measure(
                    job.work(),
                    folder.busyNanos(startedNanos, environment.clock().steadyNanos()));
            demand.onDone(job.work(), folder.takeCpuNanos());
            liveInHand.remove(job);
            unfinishedWork -= job.work();
            queuedBytes -= job.bytes();
            job.then().accept(partials);
            run();
        };
        if (!queue.canFold(job)) {
            job.batches().forEach(batch -> unsentLanes.remove(batch.ref().key()));
            environment.loop().execute(() -> finish.accept(List.of()));
        } else if (job.spareLanes() != null) {
            folder.foldAlone(job.batches(), view.catalog(), job.spareLanes(), finish);
        } else {
            liveInHand.add(job);
            folder.fold(job.batches(), view.catalog(), closedThrough(), finish);
        }
    }

    private long closedThrough() {
        return Math.min(Math.min(view.time(), moreExpectedFrom), queue.earliestAcceptedAt());
    }

    private void markUnsent(LoadedBatch batch) {
        int lanes = batch.ref().batch().laneMask() & remit.laneMask();
        if (lanes != 0) {
            unsentLanes.put(batch.ref().key(), lanes);
        }
    }

    private void send(LanePartial partial) {
        for (long key : partial.covered()) {
            int rest = unsentLanes.remove(key) & ~TickBatch.bitOf(partial.lane());
            if (rest != 0) {
                unsentLanes.put(key, rest);
            }
        }
        output.accept(partial);
    }

    private int folderCount() {
        return remit.folders();
    }
}
