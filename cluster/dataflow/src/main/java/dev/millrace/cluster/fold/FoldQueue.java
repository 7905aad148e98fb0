package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.view.Backfill;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.engine.table.Tables;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The jobs that no worker has yet, oldest first. One is ready once this node has the queries and tables of its tick. */
final class FoldQueue {
    /** A job that has waited this long for a table is given up, and the shards ask another node for its batches. */
    private static final long MOST_TABLE_WAIT_MS = 500;

    /** Enough for what one worker leaves unsent, so that the reruns after a death go first. */
    private static final long MOST_SPARE_CREDIT = 1_000_000;

    private final Clock clock;
    private final ClusterView view;
    private final TableSource tables;
    private final Queue<FoldJob> live =
            new PriorityQueue<>(Comparator.comparingLong(job -> job.first().key()));
    private final Queue<FoldJob> spare = new ArrayDeque<>();

    /** Aside, so that other streams go on. */
    private final Queue<FoldJob> awaitingTables = new ArrayDeque<>();

    private final BooleanSupplier sparesWait;

    /** In rows. Live jobs earn it, and spare ones spend it. */
    private long spareCredit = MOST_SPARE_CREDIT;

    FoldQueue(Clock clock, ClusterView view, TableSource tables, BooleanSupplier sparesWait) {
        this.sparesWait = sparesWait;
        this.clock = clock;
        this.view = view;
        this.tables = tables;
    }

    void add(FoldJob job) {
        (job.spare() ? spare : live).add(job);
    }

    boolean isEmpty() {
        return live.isEmpty() && spare.isEmpty();
    }

    boolean awaitsTables() {
        return !awaitingTables.isEmpty();
    }

    boolean hasNext() {
        return isNextReady(live) || isSpareReady();
    }

    List<FoldJob> takeAll() {
        requeue(job -> true);
        List<FoldJob> all = Stream.concat(live.stream(), spare.stream()).toList();
        live.clear();
        spare.clear();
        return all;
    }

    /** Puts back the jobs that need wait for their tables no longer. */
    void review() {
        requeue(this::isDoneWaiting);
    }

    /** Puts back every job that was aside, and gives all the live ones. */
    Collection<FoldJob> restart() {
        requeue(job -> true);
        return List.copyOf(live);
    }

    /** Spare jobs go first, since results wait for them. But while live ones wait too, they get a third of the work at most. */
    @Nullable
    FoldJob takeNext(boolean mayBeLive) {
        boolean liveReady = isNextReady(live);
        if (isSpareReady() && (spareCredit > 0 || !liveReady)) {
            spareCredit -= liveReady ? spare.element().work() : 0;
            return spare.remove();
        }
        return liveReady && mayBeLive ? takeLive() : null;
    }

    /** A job for a worker that is still busy. There is none while a spare job waits for its turn. */
    @Nullable
    FoldJob takeAhead() {
        return (spareCredit <= 0 || !isSpareReady()) && isNextReady(live) ? takeLive() : null;
    }

    /** No live job that is queued has records accepted before this. */
    long earliestAcceptedAt() {
        return live.isEmpty() ? Long.MAX_VALUE : live.element().first().acceptedAt();
    }

    double liveWaitMs() {
        return ageMs(live.peek());
    }

    private double ageMs(@Nullable FoldJob job) {
        return job == null ? 0 : (double) (clock.steadyMs() - job.queuedAtMs());
    }

    /** Before the cut, the graph may have forgotten queries that the batches matched, and no shard needs them. */
    boolean canFold(FoldJob job) {
        return !isBeforeCut(job) && hasTablesOf(job);
    }

    private FoldJob takeLive() {
        spareCredit = Math.min(MOST_SPARE_CREDIT, spareCredit + live.element().work() / 2);
        return live.remove();
    }

    private boolean isSpareReady() {
        return !sparesWait.getAsBoolean() && isNextReady(spare);
    }

    private boolean isBeforeCut(FoldJob job) {
        return job.first().acceptedAt() < view.cutOf(job.scope().firstShard());
    }

    private boolean hasTablesOf(FoldJob job) {
        return job.batches().stream().allMatch(batch -> tablesOf(batch.ref(), job) != null);
    }

    @Nullable
    Tables tablesOf(BatchRef batch, FoldJob job) {
        Backfill backfill = view.backfills().of(job.scope().firstShard());
        return backfill == null ? tables.joinedTo(batch, job.scope()::serves) : tables.joinedTo(batch, backfill);
    }

    private void requeue(Predicate<FoldJob> chosen) {
        for (int left = awaitingTables.size(); left > 0; left--) {
            FoldJob job = awaitingTables.remove();
            if (chosen.test(job)) {
                add(job);
            } else {
                awaitingTables.add(job);
            }
        }
    }

    /** A tick's own changes take effect after its batches, so the queries of the tick before it are enough. */
    private boolean isNextReady(Queue<FoldJob> queue) {
        while (!queue.isEmpty() && queue.element().newestTickIndex() <= view.tickIndex() + 1) {
            if (isDoneWaiting(queue.element())) {
                return true;
            }
            awaitingTables.add(queue.remove());
        }
        return false;
    }

    /** Tables forget what lies before the cut, and a job from there would hold up the reruns behind it in vain. */
    private boolean isDoneWaiting(FoldJob job) {
        return isBeforeCut(job) || hasTablesOf(job) || ageMs(job) > MOST_TABLE_WAIT_MS;
    }
}
