package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.DivisibleSteps;
import dev.millrace.cluster.fold.LoadedBatch;
import dev.millrace.cluster.fold.Tenure;
import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.cluster.view.Backfill;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Engine;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.WindowShard;
import dev.millrace.engine.parts.PartFolder;
import dev.millrace.engine.parts.UnreadRows;
import dev.millrace.engine.table.Tables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes a fork through a step that is too large to merge whole. It fetches the batches that its {@link UnreadRows} ask for, a run at a time,
 * and has them folded on the queue of the windows. Each replica does so by itself, and needs no partial.
 */
final class StepParts {
    private static final int ROWS_IN_A_RUN = 100_000;
    private static final int SPANS_IN_A_STEPS_GROWTH = 4;
    private static final long FETCH_GAP_MS = 200;
    private static final long NO_STEP = -1;

    /** Batches that are fetched together. Runs are told apart by identity. */
    private static final class Run {
        final List<BatchRef> batches;

        Run(List<BatchRef> batches) {
            this.batches = batches;
        }
    }

    /** What a task on the queue tells the loop. */
    private record Done(@Nullable Run next, boolean hasUnread, long heldBytes) {}

    private final ShardId shard;
    private final ShardContext context;
    private final ClusterView view;
    private final Windows windows;
    private final Runnable resume;
    private final long spanBytes;
    private final MemoryAccount.Share.Holding memory;
    private final Deque<Run> unsurveyed = new ArrayDeque<>();

    /** The queue's own, as is the next. */
    private final UnreadRows<Run> unread = new UnreadRows<>();

    private @Nullable PartFolder folder;

    private Consumer<BatchRef> onLacksRows = batch -> {};
    private @Nullable Runnable onSurveyed;
    private @Nullable Consumer<MegaGraph> queries;
    private @Nullable Run wanted;
    private @Nullable Run loadedRun;
    private List<LoadedBatch> loaded = List.of();
    private long heldBytes;
    private long time = NO_STEP;
    private long unreadSince = Long.MAX_VALUE;
    private long fetchAtMs = Long.MIN_VALUE;
    private boolean isBusy;
    private boolean isDone;
    private boolean leavesUnread;
    private boolean isBatchGone;
    private boolean stopped;

    /** {@code resume} runs the shard. */
    StepParts(ShardId shard, ShardContext context, Windows windows, Runnable resume) {
        this.shard = shard;
        this.context = context;
        this.windows = windows;
        this.resume = resume;
        view = context.view();
        spanBytes = context.environment().memory().indivisibleStateBytes() / SPANS_IN_A_STEPS_GROWTH;
        memory = context.share(MemoryUse.FOLDS).newHolding();
    }

    /** About what a step in parts needs beside the rows that must wait for the watermark. */
    long spanBytes() {
        return spanBytes;
    }

    /**
     * Begins the step that closes an epoch with these batches.
     *
     * @param lacksRows hears of each that is joined to a table whose loss was accepted
     * @param surveyed runs after that, and before any window closes
     */
    void begin(long epochEnd, List<BatchRef> batches, Consumer<BatchRef> lacksRows, Runnable surveyed) {
        time = epochEnd;
        onLacksRows = lacksRows;
        onSurveyed = surveyed;
        BatchRef.inRunsOf(ROWS_IN_A_RUN, batches).forEach(run -> unsurveyed.add(new Run(run)));
        boolean byStamp = DivisibleSteps.goByStamp(shard, view);
        windows.change(engine -> unread.beginEpoch(engine, epochEnd, byStamp));
    }

    /** Begins a step past time with no records, in which the watermark may reach rows that were left unread. */
    void beginEmpty(long to) {
        time = to;
    }

    /** Whether the last step left some. */
    boolean hasUnread() {
        return unreadSince != Long.MAX_VALUE;
    }

    /** The last time as of which the windows had every row, or {@link Long#MAX_VALUE} if they still do. */
    long unreadSince() {
        return unreadSince;
    }

    boolean isUnderWay() {
        return time != NO_STEP;
    }

    /** Where the step under way ends. */
    long time() {
        return time;
    }

    /** Whether no holder has a batch that the step needs. */
    boolean lacksBatch() {
        return isBatchGone;
    }

    /** Whether only the advance is left. */
    boolean isDone() {
        return isDone;
    }

    /** Whether the step is waiting for a batch or for a task. */
    boolean isBusy() {
        return isBusy;
    }

    /** As of its last task. */
    boolean leavesUnread() {
        return leavesUnread;
    }

    /** Starts the next part, if it can. With so much state, the windows take in no rows that the watermark does not reach. */
    void goOn(StepLimits.Limits limits, long leavesFromBytes) {
        Run run = unsurveyed.isEmpty() ? wanted : unsurveyed.element();
        List<UnreadRows.Batch> batches = run == null ? List.of() : load(run);
        if (batches == null) {
            return;
        }
        if (run != null && !unsurveyed.isEmpty()) {
            survey(unsurveyed.remove(), batches, limits);
        } else {
            read(run, batches, limits, leavesFromBytes);
        }
    }

    void onAdvancedFrom(long from) {
        unreadSince = leavesUnread ? Math.min(unreadSince, from) : Long.MAX_VALUE;
        time = NO_STEP;
        isDone = false;
        queries = null;
    }

    void stop() {
        stopped = true;
        keep(null, List.of());
    }

    private void survey(Run run, List<UnreadRows.Batch> batches, StepLimits.Limits limits) {
        for (int place = 0; place < batches.size(); place++) {
            if (batches.get(place).tables().lacksRows()) {
                onLacksRows.accept(run.batches.get(place));
            }
        }
        submit(limits, false, engine -> {
            unread.add(run, batches);
            count(
                    Work.BODY_BYTE,
                    batches.stream()
                            .mapToLong(batch -> batch.rows().rows().length())
                            .sum());
            return null;
        });
    }

    private void read(
            @Nullable Run run, List<UnreadRows.Batch> batches, StepLimits.Limits limits, long leavesFromBytes) {
        if (onSurveyed != null) {
            onSurveyed.run();
            onSurveyed = null;
        }
        if (queries == null) {
            queries = Tenure.toGraph(Tenure.allIn(shard, view), shard, view);
        }
        Consumer<MegaGraph> setUp = queries;
        KeyRange keys = view.shardMap().keysOf(shard);
        long to = time;
        submit(limits, true, engine -> {
            unread.limitSpansTo(
                    Math.min(spanBytes, (limits.stateBytes() - engine.retainedBytes()) / SPANS_IN_A_STEPS_GROWTH));
            if (run != null) {
                PartFolder inHand = folder == null ? newFolder(setUp, keys) : folder;
                folder = inHand;
                long work = inHand.work();
                long mergedBytes = inHand.mergedBytes();
                unread.read(run, batches, inHand, engine, to);
                count(Work.FOLD_UNIT, inHand.work() - work);
                count(Work.MERGED_BYTE, inHand.mergedBytes() - mergedBytes);
            }
            Run next = unread.next(engine, to, engine.retainedBytes() >= leavesFromBytes);
            folder = next == null ? null : folder;
            return next;
        });
    }

    /** @param mayEnd whether the step is done if the task asks for no run */
    private void submit(StepLimits.Limits limits, boolean mayEnd, Function<WindowShard, @Nullable Run> task) {
        isBusy = true;
        windows.workOn(
                time,
                spanBytes,
                limits,
                engine -> new Done(
                        task.apply(engine),
                        !unread.isEmpty(),
                        unread.retainedBytes() + (folder == null ? 0 : folder.retainedBytes())),
                done -> {
                    isBusy = false;
                    wanted = done.next();
                    heldBytes = done.heldBytes();
                    leavesUnread = done.hasUnread();
                    isDone = mayEnd && wanted == null;
                    keep(isDone ? null : loadedRun, isDone ? List.of() : loaded);
                });
    }

    private PartFolder newFolder(Consumer<MegaGraph> setUp, KeyRange keys) {
        MegaGraph graph = Engine.newGraph(1);
        graph.pauseWith(context.environment().background()::giveWay);
        setUp.accept(graph);
        MemoryAccount account = context.environment().memory();
        return new PartFolder(graph, shard.lane(), keys, spanBytes, account.oversizedPartialBytes());
    }

    /** Null until this node has the run's batches, and the tables that they see. */
    private @Nullable List<UnreadRows.Batch> load(Run run) {
        if (!run.equals(loadedRun)) {
            fetch(run);
            return null;
        }
        Backfill backfill = view.backfills().of(shard);
        List<UnreadRows.Batch> batches = new ArrayList<>();
        for (LoadedBatch batch : loaded) {
            Tables tables = backfill == null
                    ? context.tables().joinedTo(batch.ref(), shard::equals)
                    : context.tables().joinedTo(batch.ref(), backfill);
            if (tables == null) {
                return null;
            }
            batches.add(new UnreadRows.Batch(batch.toLoggedRows(view.catalog()), tables));
        }
        return batches;
    }

    private void fetch(Run run) {
        if (nowMs() < fetchAtMs) {
            return;
        }
        isBusy = true;
        keep(null, List.of());
        LoadedBatch.loadAll(
                run.batches,
                context.batches(),
                batches -> {
                    isBusy = isBatchGone = false;
                    keep(run, batches);
                    context.environment().loop().execute(resume);
                },
                (batch, fetched) -> {
                    isBusy = false;
                    isBatchGone = fetched instanceof BatchSource.Fetched.Gone;
                    fetchAtMs = nowMs() + FETCH_GAP_MS;
                });
    }

    private void keep(@Nullable Run run, List<LoadedBatch> batches) {
        loadedRun = stopped ? null : run;
        loaded = stopped ? List.of() : batches;
        memory.resize(
                stopped
                        ? 0
                        : heldBytes
                                + loaded.stream()
                                        .mapToLong(batch -> batch.rows().length())
                                        .sum());
    }

    private void count(Work kind, long amount) {
        context.environment().clock().count(kind, amount);
    }

    private long nowMs() {
        return context.environment().clock().steadyMs();
    }
}
