package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.FadingSum;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Lane;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's instance of the match and fold steps: a queue of jobs, oldest first, in front of a few {@link Folder}s.
 * Each busy folder makes its own partials, so no more of them work than the load needs.
 */
public final class FoldStage {
    /** What a job costs besides its rows, counted in rows. */
    private static final int ROWS_PER_JOB = 2000;

    /** Another folder joins when the load has lately kept the others this busy, or each has this much waiting. */
    private static final double SHARE_PER_FOLDER = 0.7;

    private static final long BACKLOG_PER_FOLDER_MS = 50;
    private static final double LOAD_MEMORY_MS = 300;

    /** A job that has waited this long for a table is given up, and the shards ask another node for its batches. */
    private static final long MOST_TABLE_WAIT_MS = 500;

    /** A spare job has lanes of its own, and its result goes to its caller. */
    private record Job(
            List<LoadedBatch> batches,
            @Nullable Integer spareLanes,
            long queuedAtMs,
            Consumer<List<LanePartial>> then) {
        BatchRef first() {
            return batches.get(0).ref();
        }

        long newestTickIndex() {
            return batches.get(batches.size() - 1).ref().tickIndex();
        }

        long work() {
            return workOf(batches.stream().map(LoadedBatch::ref).toList());
        }

        long bytes() {
            return batches.stream().mapToLong(batch -> batch.rows().length()).sum();
        }
    }

    private final Environment environment;
    private final TickLink ticks;
    private final Remit remit;
    private final FoldPace pace;
    private final ClusterView view;
    private final Consumer<LanePartial> output;

    private final List<Folder> folders = new ArrayList<>();
    private final PriorityQueue<Job> live =
            new PriorityQueue<>(Comparator.comparingLong(job -> job.first().key()));
    private final Deque<Job> liveInHand = new ArrayDeque<>();
    private final Deque<Job> spare = new ArrayDeque<>();

    /** Jobs that wait for a table to reach their tick, aside so that other streams go on. */
    private final Deque<Job> awaitingTables = new ArrayDeque<>();

    /** For each batch that is queued or in an open partial here, the lanes whose partials have yet to go out. */
    private final Long2IntOpenHashMap unsentLanes = new Long2IntOpenHashMap();

    private Consumer<List<LoadedBatch>> sharer = batches -> {};
    private final FadingSum recentWork = new FadingSum(LOAD_MEMORY_MS);
    private boolean spareIsNext;
    private long moreExpectedFrom = Long.MAX_VALUE;
    private long unfinishedWork;
    private long queuedBytes;

    public FoldStage(Environment environment, TickLink ticks, Remit remit, Consumer<LanePartial> output) {
        this.environment = environment;
        this.ticks = ticks;
        this.output = output;
        view = ticks.view();
        this.remit = remit;
        pace = new FoldPace(environment.clock());
        remit.tables().onProgress(() -> {
            if (!awaitingTables.isEmpty()) {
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
        recentWork.add(
                (double) workOf(batches.stream().map(LoadedBatch::ref).toList()),
                environment.clock().steadyMs());
        batches.forEach(this::markUnsent);
        enqueue(live, batches, null, partials -> {
            partials.forEach(this::send);
            done.run();
        });
    }

    /** Folds batches, in order of tick, into spare partials. There are none if the log has been cut past them. */
    public void foldAlone(List<LoadedBatch> batches, int laneMask, Consumer<List<LanePartial>> then) {
        enqueue(spare, batches, laneMask, then);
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
        return Math.max(queueMs(), ageMs(liveInHand.peek()));
    }

    /** With all folders at work. */
    public double msPerRow() {
        return pace.msPerRow() / folderCount();
    }

    /** The backlog that routing has not relieved. One job that is stuck in a folder is no reason to refuse records. */
    public double queueMs() {
        return Math.max(unfinishedWork * msPerRow() + ageMs(awaitingTables.peek()), ageMs(live.peek()));
    }

    /** Builds the graphs. In a large cluster most nodes never fold, so it waits for a sign that this one will. */
    public void prepare() {
        while (folders.size() < folderCount()) {
            folders.add(new Folder(remit, view));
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
        awaitingTables.removeIf(job -> queueOf(job).add(job));
        live.forEach(job -> job.batches().forEach(this::markUnsent));
    }

    /** Starts the jobs that can start, and sends the partials that nothing more will be added to. */
    public void run() {
        requeueAwaitingTables();
        if (!live.isEmpty() || !spare.isEmpty()) {
            prepare();
        }
        double share = recentWork.perMsAt(environment.clock().steadyMs()) * pace.msPerRow();
        double backlogMs = unfinishedWork * pace.msPerRow();
        int needed = 1 + (int) Math.max(share / SHARE_PER_FOLDER, backlogMs / BACKLOG_PER_FOLDER_MS);
        for (int index = 0; index < folders.size(); index++) {
            Job job = folders.get(index).taskCount() == 0 ? takeNext(index < needed) : null;
            if (job != null) {
                start(job, folders.get(index));
            }
        }
        // With its next job in hand, a folder need not stand idle until the loop has heard of the last.
        for (Folder folder : folders.subList(0, Math.min(needed, folders.size()))) {
            if (folder.taskCount() == 1 && spare.isEmpty() && isNextReady(live)) {
                start(live.remove(), folder);
            }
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

    private void enqueue(
            Collection<Job> queue,
            List<LoadedBatch> batches,
            @Nullable Integer spareLanes,
            Consumer<List<LanePartial>> then) {
        Job job = new Job(batches, spareLanes, environment.clock().steadyMs(), then);
        queue.add(job);
        unfinishedWork += job.work();
        queuedBytes += job.bytes();
        ticks.hurry();
    }

    /** Live and spare jobs take turns, so that neither catching up nor the live load can starve the other. */
    private @Nullable Job takeNext(boolean mayBeLive) {
        boolean liveReady = isNextReady(live) && mayBeLive;
        boolean spareReady = isNextReady(spare);
        if (!liveReady && !spareReady) {
            return null;
        }
        boolean takeSpare = spareReady && (spareIsNext || !liveReady);
        spareIsNext = !takeSpare;
        return takeSpare ? spare.remove() : live.remove();
    }

    private boolean isNextReady(Queue<Job> queue) {
        while (!queue.isEmpty() && knowsQueriesOf(queue.element())) {
            if (isDoneWaitingForTables(queue.element())) {
                return true;
            }
            awaitingTables.add(queue.remove());
        }
        return false;
    }

    private void requeueAwaitingTables() {
        awaitingTables.removeIf(
                job -> isDoneWaitingForTables(job) && queueOf(job).add(job));
    }

    private Queue<Job> queueOf(Job job) {
        return job.spareLanes() == null ? live : spare;
    }

    /** Tables forget what lies before the cut, and a job from there would hold up the reruns behind it in vain. */
    private boolean isDoneWaitingForTables(Job job) {
        return isBeforeCut(job) || hasTablesOf(job) || ageMs(job) > MOST_TABLE_WAIT_MS;
    }

    private boolean isBeforeCut(Job job) {
        return job.first().acceptedAt() < view.cut().time();
    }

    private boolean hasTablesOf(Job job) {
        return job.batches().stream().allMatch(batch -> remit.tables().joinedTo(batch.ref()) != null);
    }

    /** A tick's own changes take effect after its batches, so the tick before it is enough. */
    private boolean knowsQueriesOf(Job job) {
        return job.newestTickIndex() <= view.tickIndex() + 1;
    }

    private void start(Job job, Folder folder) {
        long startedNanos = environment.clock().steadyNanos();
        Consumer<List<LanePartial>> finish = partials -> {
            pace.measure(
                    job.work(),
                    folder.busyNanos(startedNanos, environment.clock().steadyNanos()));
            liveInHand.remove(job);
            unfinishedWork -= job.work();
            queuedBytes -= job.bytes();
            job.then().accept(partials);
            run();
        };
        if (isBeforeCut(job) || !hasTablesOf(job)) {
            // Before the cut, the graph may have forgotten queries that these batches matched, and no shard needs them.
            job.batches().forEach(batch -> unsentLanes.remove(batch.ref().key()));
            environment.loop().execute(() -> finish.accept(List.of()));
        } else if (job.spareLanes() != null) {
            folder.foldAlone(job.batches(), view.catalog(), job.spareLanes(), finish);
        } else {
            liveInHand.add(job);
            folder.fold(job.batches(), view.catalog(), closedThrough(), finish);
        }
    }

    private double ageMs(@Nullable Job job) {
        return job == null ? 0 : (double) (environment.clock().steadyMs() - job.queuedAtMs());
    }

    private long closedThrough() {
        long sealed = Math.min(view.time(), moreExpectedFrom);
        long closed = live.isEmpty()
                ? sealed
                : Math.min(sealed, live.element().first().acceptedAt());
        boolean early = view.roles().sendsPartialsEarly() && Lane.LONG_PANES.epochStart(closed) == closed;
        return early ? Lane.WHOLE_SECONDS.epochEnd(closed) : closed;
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
