package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.LearningCost;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Forks that have the same queries and differ in their keys, so that one pass over a batch serves them all. Often there is only one.
 * A family never changes: when its queries do, it is cancelled and another takes its place.
 */
final class Family {
    /** Short enough for the families to take turns on a thread, and long enough to be worth a trip to the loop. */
    private static final long STEP_WORK = 2_000_000;

    /** Live batches are left to reruns while the last ones have waited this long, and for a whole epoch. A rerun is no quicker than that. */
    private static final long LONGEST_WAIT_MS = 200;

    /** A fork that asks for batches this old has no use yet for live ones. */
    private static final long BEHIND_MS = 2000;

    /**
     * One that has asked stays behind while the log shows it this far back. In a crowd it may not get to ask again for a minute, and the live
     * passes for that crowd would take all the time and memory that its reruns need.
     */
    private static final long STILL_BEHIND_MS = 12_000;

    private static final long NOT_BEHIND = Long.MIN_VALUE;
    private static final long LEAST_BEHIND_MEMORY_MS = 500;
    private static final long LONGEST_BEHIND_MEMORY_MS = 10_000;
    private static final long KEEP_IDLE_GRAPH_MS = 2000;
    private static final long NO_ROOM_REST_MS = 2000;

    /** By then a step has run many times as long as it should, on one block. */
    private static final int PAUSES_OF_A_LONG_STEP = 32;

    /** The units of work that folding so many rows took. */
    record Toil(long work, long rows) {}

    final FoldLine line;

    private final FoldContext node;
    private final ClusterView view;
    private final List<ShardId> shards;
    /** For each partition of its graph. Only one of the {@link Convoys} has several. */
    private final List<List<Tenure>> tenures;

    private final long foldsUntil;
    private final long takesFrom;
    private final WorkQueue queue;
    private final Budget budget;

    /** Set aside for the step under way. It and the next are the queue's until that ends. */
    private final MemoryAccount.Share.Holding reserved;

    private int pauses;

    /** Written on the loop, and read on the queue. */
    private volatile boolean cancelled;

    private @Nullable FoldWorker worker;
    private @Nullable FoldJob job;
    private @Nullable FoldTask task;
    private boolean stepping;
    private boolean overflowed;
    private Toil toil = new Toil(0, 0);
    private @Nullable Boolean joinsTables;
    private long nextStepBytes = -1;
    private long workedAtMs;
    private long behindUntilMs = NOT_BEHIND;
    private long restsUntilMs = Long.MIN_VALUE;

    /** The shards are in order of key. */
    Family(FoldContext node, List<ShardId> shards, List<Tenure> tenures, Consumer<LanePartial> output) {
        this(node, shards, List.of(tenures), Long.MIN_VALUE, output);
    }

    private Family(
            FoldContext node,
            List<ShardId> shards,
            List<List<Tenure>> tenures,
            long takesFrom,
            Consumer<LanePartial> output) {
        this.takesFrom = takesFrom;
        this.node = node;
        this.shards = shards;
        this.tenures = tenures;
        view = node.ticks().view();
        // Ingest waits for a founding shard, so its reruns do not queue behind forks.
        queue = shards.get(0).isForked()
                ? node.environment().newBackgroundQueue()
                : node.environment().newCpuQueue();
        reserved = node.environment().memory().share(MemoryUse.FOLDS).newHolding();
        foldsUntil = ends().max().orElse(Long.MIN_VALUE);
        int lasting = (int) ends().filter(until -> until == foldsUntil).count();
        budget = Budget.ofForks(
                node.ticks(), node.environment().clock(), node.environment().memory(), lasting, () -> cancelled);
        line = tenures.size() == 1
                ? new FoldLine(node, Scope.of(shards, view.shardMap()), budget, output)
                : FoldLine.ofConvoy(node, Scope.ofConvoy(shards), budget, output);
    }

    /** It knows only the queries that go on, since one that has left a member may be in another. */
    static Family convoyOf(FoldContext node, List<Family> members, Consumer<LanePartial> output) {
        return new Family(
                node,
                members.stream().map(Family::shard).toList(),
                members.stream()
                        .map(member -> member.tenures.get(0).stream()
                                .filter(tenure -> tenure.until() == Long.MAX_VALUE)
                                .toList())
                        .toList(),
                members.stream().mapToLong(Family::settledFrom).max().orElseThrow(),
                output);
    }

    /** A table that one fork waits for or has lost must not touch the partials of others. A backfill may be under other rules. */
    boolean mayShareAPass() {
        if (!shard().isForked()
                || !view.shardMap().keysOf(shard()).isAll()
                || view.backfills().of(shard()) != null
                || !view.editionsOf(shard()).equals(view.editions())
                || foldsUntil != Long.MAX_VALUE
                || settledFrom() > view.time()
                || overflowed
                || isBehind()) {
            return false;
        }
        if (joinsTables == null) {
            joinsTables = view.shardMap().queriesOf(shard()).stream()
                    .anyMatch(query -> !query.registration().tableVersions().isEmpty());
        }
        return !joinsTables;
    }

    ShardId shard() {
        return shards.get(0);
    }

    /** Only for forks. */
    int streamId() {
        return Objects.requireNonNull(view.shardMap().fork(shard())).streamId();
    }

    /** Since the last call. */
    Toil takeToil() {
        Toil taken = toil;
        toil = new Toil(0, 0);
        return taken;
    }

    /** Whether it has overflowed, or found no room in the heap. */
    boolean hasFailed() {
        return overflowed || restsUntilMs != Long.MIN_VALUE;
    }

    /** The first epoch from which its queries are those that have no end. */
    private long settledFrom() {
        return ends().filter(until -> until != Long.MAX_VALUE)
                .map(shard().lane()::epochEnd)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    private LongStream ends() {
        return tenures.stream().flatMap(List::stream).mapToLong(Tenure::until);
    }

    /** Takes those of a tick's batches that its forks need, unless it or they are behind. Returns false if it turns them down. */
    boolean offer(SharedBatches shared) {
        List<LoadedBatch> batches = shared.batches();
        ShardId first = shards.get(0);
        Lane lane = first.lane();
        if (!first.isForked()
                || batches.get(0).ref().acceptedAt() < takesFrom
                || (lane.epochStart(batches.get(0).ref().acceptedAt()) >= foldsUntil && !lane.isHeavy())
                || isBehind()
                || line.queue.liveWaitMs() >= Math.max(LONGEST_WAIT_MS, lane.epochMs())) {
            return false;
        }
        List<LoadedBatch> needed = batches.stream()
                .filter(batch -> view.shardMap().needs(first, batch.ref().batch()))
                .toList();
        if (!needed.isEmpty()) {
            line.addLive(needed, shared.borrow());
        }
        return true;
    }

    /** One replica that asks for old batches must not cost the others their live ones. The log shows how far the furthest has come. */
    boolean isBehind() {
        if (behindUntilMs == NOT_BEHIND) {
            return false;
        }
        long lagMs = view.time()
                - shards.stream().mapToLong(view.shardMap()::fitsThrough).max().orElseThrow();
        if (lagMs <= BEHIND_MS && nowMs() >= behindUntilMs) {
            behindUntilMs = NOT_BEHIND;
        }
        return lagMs > (nowMs() < behindUntilMs ? BEHIND_MS : STILL_BEHIND_MS);
    }

    void foldAgain(ShardId shard, List<LoadedBatch> batches, Consumer<LanePartial> output, Runnable done) {
        long behindMs = view.time() - batches.get(0).ref().acceptedAt();
        if (behindMs > BEHIND_MS) {
            // It will hardly be level any sooner, and in a crowd it may not ask again for seconds.
            behindUntilMs =
                    nowMs() + Math.min((behindMs - BEHIND_MS) / 2, LONGEST_BEHIND_MEMORY_MS) + LEAST_BEHIND_MEMORY_MS;
        }
        line.addSpare(batches, Scope.of(servedWith(shard), view.shardMap()), output, done);
    }

    /** One pass serves all the slices, unless they have overflowed together. */
    List<ShardId> servedWith(ShardId shard) {
        return overflowed ? List.of(shard) : shards;
    }

    boolean leavesToParts(ShardId shard, BatchRef batch) {
        return budget.leavesToParts(shard, batch.acceptedAt());
    }

    /** Whether it has a step to take. */
    boolean isReady() {
        line.queue.review();
        return !stepping
                && !cancelled
                && nowMs() >= restsUntilMs
                && (task != null || line.queue.hasNext() || hasPartialsToSend());
    }

    boolean isUnderWay() {
        return task != null;
    }

    /** Finishing them frees memory, and so need not wait for any. */
    boolean hasPartialsToSend() {
        return task == null && worker != null && worker.hasPartialsDueBy(line.closedThrough());
    }

    /** What its next step may add to what it holds: a whole limit at first, and then going by its steps so far. */
    private long stepBytes() {
        if (worker != null && hasPartialsToSend()) {
            return worker.openBytes();
        }
        return nextStepBytes < 0 ? budget.nextLimitBytes() : nextStepBytes;
    }

    /** Only when it {@link #isReady}. */
    void step(boolean memoryIsShort, Runnable then) {
        reserved.resize(stepBytes());
        pauses = 0;
        FoldWorker chosen = worker == null ? newWorker() : worker;
        if (task == null) {
            job = hasPartialsToSend() ? null : line.queue.takeNext(true);
            // Hundreds of families must not each keep an open partial, and the graph that goes with it.
            task = line.taskFor(job, memoryIsShort && job != null ? Long.MAX_VALUE : line.closedThrough());
            chosen.expect(task);
        }
        worker = chosen;
        stepping = true;
        chosen.tryStep(task, STEP_WORK, step -> {
            reserved.resize(0);
            stepping = false;
            workedAtMs = nowMs();
            if (step == null) {
                startAgain(chosen);
            } else {
                nextStepBytes = Math.max(nextStepBytes, step.bytesForAnother());
                if (step.done() || cancelled) {
                    settle();
                }
            }
            then.run();
        });
    }

    /** There may be hundreds of families, so one that has nothing to do gives up its graph. */
    void tidy(boolean memoryIsShort) {
        if (worker != null
                && task == null
                && !worker.hasPartialsDueBy(Long.MAX_VALUE)
                && (memoryIsShort || nowMs() - workedAtMs > KEEP_IDLE_GRAPH_MS)) {
            worker.retire();
            worker = null;
        }
    }

    void cancel() {
        cancelled = true;
        if (worker != null) {
            worker.retire();
        }
        if (!stepping) {
            settle();
        }
        line.close();
    }

    /** Its open partials are lost, and its forks will ask for their batches again. */
    private void startAgain(FoldWorker failed) {
        failed.retire();
        worker = null;
        settle();
        line.restart();
        restsUntilMs = nowMs() + NO_ROOM_REST_MS;
    }

    private void settle() {
        FoldTask ended = task;
        FoldJob endedJob = job;
        task = null;
        job = null;
        if (ended != null) {
            overflowed |= ended.outgrew != null;
            toil = new Toil(toil.work + ended.work, toil.rows + (endedJob == null ? 0 : endedJob.rows()));
            line.settle(endedJob, ended);
        }
    }

    private FoldWorker newWorker() {
        FoldWorker made = new FoldWorker(
                queue,
                tenures.size(),
                () -> 0,
                new LearningCost(node.environment().clock()),
                node.environment());
        made.change(Tenure.toPartitions(tenures, shards.get(0), view).andThen(graph -> graph.pauseWith(this::pause)));
        return made;
    }

    /** On the queue. One block can take minutes, and must keep neither a thread nor unused memory from the other families for so long. */
    private void pause(long heldBytes) {
        if (++pauses >= PAUSES_OF_A_LONG_STEP) {
            reserved.resize(heldBytes);
        }
        node.environment().background().giveWay(heldBytes);
    }

    private long nowMs() {
        return node.environment().clock().steadyMs();
    }
}
