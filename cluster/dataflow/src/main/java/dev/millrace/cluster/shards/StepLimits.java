package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.DivisibleSteps;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.ticks.ShardBudget;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Surge;
import dev.millrace.engine.Engine;
import dev.millrace.engine.Outgrowth;
import dev.millrace.engine.WindowShard;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Keeps a shard's steps within their limits. The windows give up the folds that pass them, and go on with the others. What they then
 * give lacks those folds, so it is held here until the log has split them off or stopped them, as of a time before they were given up.
 */
final class StepLimits {

    private static final long ASK_GAP_MS = 50;

    /** What one query may do in a step while others wait, in units of about a nanosecond. */
    private static final long WORK = 50_000_000;

    private static final long WORK_IN_A_FORK = 8 * WORK;

    /** In a founding shard that can shed nothing. Past it the query is stopped. */
    private static final long FINAL_WORK = 64 * WORK;

    private static final long STEPS_AT_ONCE = 16;

    /**
     * The most that a step may leave, add to that, give, and do for one query.
     *
     * @param mayRetry whether a step that passes them is tried again in another way, before anything is asked of the log
     * @param surge the height of its {@link Surge}, by which it may add and read so many times as much
     */
    record Limits(
            long stateBytes,
            long growthBytes,
            long outputBytes,
            long work,
            boolean isFinal,
            boolean hasBystanders,
            boolean mayRetry,
            int surge) {
        /** For an epoch that some replica has closed before. A block and a checkpoint are each one array. */
        static final Limits NONE = new Limits(1 << 30, 1 << 30, 1 << 30, Long.MAX_VALUE, false, false, false);

        Limits(
                long stateBytes,
                long growthBytes,
                long outputBytes,
                long work,
                boolean isFinal,
                boolean hasBystanders,
                boolean mayRetry) {
            this(stateBytes, growthBytes, outputBytes, work, isFinal, hasBystanders, mayRetry, 1);
        }

        /** For limits whose passing only splits the shard. */
        Limits inSurge(int height, long mostOutputBytes) {
            return new Limits(
                    stateBytes,
                    growthBytes,
                    Math.min(outputBytes * height, mostOutputBytes),
                    work == Long.MAX_VALUE ? work : work * height,
                    false,
                    hasBystanders,
                    false,
                    height);
        }

        void applyTo(WindowShard windows, long bytesBefore, MemoryAccount.Share room) {
            // Folds are given up until a quarter of the limit is free, which should not take those that were there
            // before.
            long usualBytes = Math.min(stateBytes, bytesBefore + bytesBefore / 3 + growthBytes * surge);
            if (hasBystanders && !isFinal) {
                // Founding shards all step at once and must not wait, so they shed what the room has no place for.
                long freeBytes = room.limitBytes() - room.usedBytes();
                long mostBytes = Math.min(stateBytes, bytesBefore + Math.max(freeBytes, growthBytes) / STEPS_AT_ONCE);
                windows.limitTo(Math.min(usualBytes, mostBytes), outputBytes);
                windows.spareSmallFolds(new ShardBudget(1, room.limitBytes()).smallStateBytes() * surge, mostBytes);
            } else {
                windows.limitTo(usualBytes, outputBytes);
            }
            windows.countReadingsAsOutput(hasBystanders && !isFinal, surge);
        }
    }

    /**
     * Given up in the advance between these times.
     *
     * @param divisibleRows those of the epoch that it took whole, if it could have read them in parts. Otherwise 0
     */
    private record Lapse(
            long from, long to, List<Outgrowth> folds, boolean atLimit, boolean mayRetry, long divisibleRows) {}

    private final ShardId shard;
    private final ShardContext context;
    private final ShardMap map;
    private final Runnable restart;
    private final Leeway leeway;
    private final Surges surges;
    private final Deque<Lapse> lapses = new ArrayDeque<>();
    private final List<Runnable> held = new ArrayList<>();
    private boolean divisible = true;
    private boolean hasOneQuery;
    private boolean asking;
    private long askAt;

    /** {@code restart} begins the run again from its checkpoint. */
    StepLimits(ShardId shard, ShardContext context, Leeway leeway, Surges surges, Runnable restart) {
        this.shard = shard;
        this.context = context;
        this.leeway = leeway;
        this.surges = surges;
        this.restart = restart;
        map = context.view().shardMap();
    }

    /** For a fork. */
    void onQueriesChanged(List<QueryInfo> live) {
        hasOneQuery = live.size() == 1;
        divisible = !hasOneQuery
                || (map.spareSlices(live.get(0), false) > 0
                        && Engine.splitsByKey(live.get(0).registration().wholePlan()));
    }

    /** @param takesWhole whether the step merges an epoch's partials */
    Limits limitsOf(long from, long to, long heldBytes, boolean takesWhole) {
        int height = surges.heightIn(from, to);
        boolean isFinal = !divisible || leeway.isRelaxed(from) || !map.canSplit(shard, from + 1);
        if (from < Math.max(1, isFinal ? owedThrough() : map.floorOf(shard))) {
            return limitsOfAReplay(from, heldBytes, takesWhole);
        }
        Limits usual = usualLimits(from, heldBytes, isFinal);
        return height > 1
                        && !isFinal
                        && shard.lane().hasWindows()
                        && context.view().follows(Level10.SURGES_SPLIT_NO_SHARD)
                ? usual.inSurge(height, context.environment().memory().surgePieceBytes())
                : usual;
    }

    private Limits usualLimits(long from, long heldBytes, boolean isFinal) {
        MemoryAccount memory = context.environment().memory();
        long stateBytes = memory.indivisibleStateBytes();
        if (!shard.isForked()) {
            return isFinal
                    ? new Limits(stateBytes, stateBytes, memory.indivisiblePieceBytes(), FINAL_WORK, true, true, false)
                    : new Limits(stateBytes, memory.pieceBytes(), memory.pieceBytes(), WORK, false, true, false);
        }
        if (!isFinal) {
            long work = hasOneQuery ? Long.MAX_VALUE : WORK_IN_A_FORK;
            return new Limits(
                    stateBytes, context.budget().stateBytes(), memory.pieceBytes(), work, false, false, false);
        }
        boolean alone = leeway.stepsAlone(from);
        long mostStateBytes = mostStateBytes(from, heldBytes);
        return new Limits(
                mostStateBytes,
                alone ? mostStateBytes : stateBytes,
                alone ? memory.oversizedPieceBytes() : memory.indivisiblePieceBytes(),
                Long.MAX_VALUE,
                true,
                false,
                !alone);
    }

    private long mostStateBytes(long from, long heldBytes) {
        int streamId = Objects.requireNonNull(map.fork(shard)).streamId();
        return context.environment()
                .memory()
                .mostStateBytes(
                        heldBytes, context.view().spells(streamId).holds().isHeldAt(from));
    }

    private long owedThrough() {
        return map.leases().owedThrough(shard, context.environment().memory().indivisiblePieceBytes());
    }

    /** Some replica has closed these epochs, but perhaps only in short steps, or in parts. */
    private Limits limitsOfAReplay(long from, long heldBytes, boolean takesWhole) {
        Limits none = Limits.NONE;
        boolean mayShorten = shard.isForked() && !leeway.takesShortSteps();
        boolean mayDivide = takesWhole && DivisibleSteps.areIn(shard, context.view());
        return new Limits(
                mayDivide ? mostStateBytes(from, heldBytes) : none.stateBytes(),
                none.growthBytes(),
                mayShorten ? context.environment().memory().indivisiblePieceBytes() : none.outputBytes(),
                none.work(),
                false,
                false,
                mayShorten || mayDivide);
    }

    boolean isHolding() {
        return !lapses.isEmpty();
    }

    void add(long from, long to, List<Outgrowth> folds, Limits limits, long wholeRows) {
        if (!folds.isEmpty()) {
            long divisibleRows = DivisibleSteps.areIn(shard, context.view()) ? wholeRows : 0;
            lapses.add(new Lapse(from, to, folds, limits.isFinal(), limits.mayRetry(), divisibleRows));
        }
    }

    /** Runs the action now, or once what was given up before it has left the shard. */
    void release(Runnable action) {
        if (isHolding()) {
            held.add(action);
        } else {
            action.run();
        }
    }

    /** For results that still hold something of what was given up. Once that has left the shard, the run makes them again. */
    void restartWhenReleased() {
        release(restart);
    }

    void review() {
        while (isHolding() && remaining(lapses.element()).isEmpty()) {
            lapses.remove();
            askAt = 0;
        }
        if (!isHolding()) {
            held.forEach(Runnable::run);
            held.clear();
        } else if (wasCutShort(lapses.element())) {
            restart.run();
        } else if (lapses.element().mayRetry()
                || (lapses.element().atLimit() && lapses.element().divisibleRows() > 0)) {
            retry(lapses.element());
        } else if (lapses.element().from() < (lapses.element().atLimit() ? owedThrough() : map.floorOf(shard))) {
            // Another replica got through, so no split can be dated early enough.
            restart.run();
        } else if (!asking && context.view().time() >= askAt && map.hasCheckpoints(shard)) {
            ask(lapses.element());
        }
    }

    /** Whether a query leaves in the middle of the step, and still owes the windows before that. */
    private boolean wasCutShort(Lapse lapse) {
        return remaining(lapse).stream()
                .flatMap(this::queriesOf)
                .filter(query ->
                        context.view().catalog().stop(query.id()) != null || map.departure(shard, query.id()) != null)
                .mapToLong(query -> map.foldsUntil(shard, query))
                .anyMatch(until -> lapse.from() < until && shard.lane().epochEnd(until - 1) < lapse.to());
    }

    private void retry(Lapse lapse) {
        boolean couldBeShorter =
                shard.lane().hasWindows() && lapse.to() > shard.lane().epochEnd(lapse.from());
        if (!leeway.takesShortSteps() && (couldBeShorter || !lapse.atLimit())) {
            leeway.shortenSteps();
        } else if (lapse.divisibleRows() > 0 && !(lapse.atLimit() && lapse.mayRetry())) {
            leeway.workInParts(lapse.to(), lapse.divisibleRows());
        } else {
            leeway.stepAlone(lapse.from());
        }
        restart.run();
    }

    private void ask(Lapse lapse) {
        List<Outgrowth> folds = remaining(lapse);
        long pieceBytes = context.environment().memory().pieceBytes();
        List<Submission.Load> loads = folds.stream()
                .map(fold -> new Submission.Load(fold.cost().queryIds(), 1 + weigh(fold, lapse.atLimit())))
                .toList();
        List<Bytes> bounds = folds.size() == 1 ? folds.get(0).keyBounds() : List.of();
        long epochEnd = shard.lane().epochEnd(lapse.from());
        long knownChange = map.changedAt();
        // Each fork reads the stream again, so small folds share one for as long as it has room.
        long forks =
                loads.stream().filter(load -> load.amount() > pieceBytes / 16).count()
                        + 1
                        + 2 * loads.stream().mapToLong(Submission.Load::amount).sum() / pieceBytes;
        asking = true;
        context.ticks()
                .submit(
                        new Submission.Outgrown(shard, epochEnd, pieceBytes, 0, lapse.atLimit(), loads, bounds)
                                .condensed(forks),
                        outcome -> {
                            asking = false;
                            askAt = context.view().time() + ASK_GAP_MS;
                            if (outcome instanceof Outcome.Done && map.changedAt() == knownChange && !lapse.atLimit()) {
                                leeway.relax(lapse.from());
                                restart.run();
                            }
                        });
    }

    private List<Outgrowth> remaining(Lapse lapse) {
        return lapse.folds().stream()
                .filter(fold -> queriesOf(fold).anyMatch(query -> map.foldsUntil(shard, query) > lapse.from()))
                .toList();
    }

    private Stream<QueryInfo> queriesOf(Outgrowth fold) {
        return Arrays.stream(fold.cost().queryIds())
                .mapToObj(context.view().catalog()::query)
                .filter(Objects::nonNull);
    }

    /** In bytes. Short of the final limits, a whole budget of state or work weighs as one piece. */
    private long weigh(Outgrowth fold, boolean atLimit) {
        long pieceBytes = context.environment().memory().pieceBytes();
        long stateBytes = fold.cost().stateBytes();
        long state = atLimit
                ? stateBytes
                : stateBytes * pieceBytes / context.budget().stateBytes();
        return Math.max(Math.max(fold.cost().outputBytes(), state), (long) (Math.min(1, fold.overwork()) * pieceBytes));
    }
}
