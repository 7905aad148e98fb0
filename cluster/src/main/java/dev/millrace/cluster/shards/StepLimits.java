package dev.millrace.cluster.shards;

import dev.millrace.cluster.placement.ShardBudget;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.Engine;
import dev.millrace.engine.Outgrowth;
import dev.millrace.engine.WindowShard;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Keeps a shard's steps within their limits. The windows give up the folds that pass them, and go on with the others. What they then
 * give lacks those folds, so it is held here until the log has split them off or stopped them, as of a time before they were given up.
 */
final class StepLimits {

    private static final long ASK_GAP_MS = 50;

    /** Once a split has been refused, the shard is not held to the budget for this long. */
    private static final long RELAXED_MS = 60_000;

    private static final long STEPS_AT_ONCE = 16;

    /** The most that a step may leave, add to that, and give. */
    record Limits(long stateBytes, long growthBytes, long outputBytes, boolean isFinal, boolean hasBystanders) {
        /** For an epoch that some replica has closed before. A block and a checkpoint are each one array. */
        static final Limits NONE = new Limits(1 << 30, 1 << 30, 1 << 30, false, false);

        void applyTo(WindowShard windows, long bytesBefore, MemoryAccount.Share room) {
            // Folds are given up until a quarter of the limit is free, which should not take those that were there
            // before.
            long mayAdd = bytesBefore / 3 + growthBytes;
            if (hasBystanders && !isFinal) {
                // Founding shards all step at once and must not wait, so they shed what the room has no place for.
                long freeBytes = room.limitBytes() - room.usedBytes();
                mayAdd = Math.min(mayAdd, Math.max(freeBytes, growthBytes) / STEPS_AT_ONCE);
            }
            windows.limitTo(Math.min(stateBytes, bytesBefore + mayAdd), outputBytes);
            windows.countReadingsAsOutput(hasBystanders && !isFinal);
        }
    }

    /** Given up in the advance from this time. */
    private record Lapse(long from, List<Outgrowth> folds, boolean atLimit) {}

    private final ShardId shard;
    private final ShardContext context;
    private final ShardMap map;
    private final LongConsumer restart;
    private final long relaxedThrough;
    private final Deque<Lapse> lapses = new ArrayDeque<>();
    private final List<Runnable> held = new ArrayList<>();
    private boolean divisible = true;
    private boolean asking;
    private long askAt;

    /** {@code restart} begins the run again from its checkpoint, with the next run's {@code relaxedThrough}. */
    StepLimits(ShardId shard, ShardContext context, long relaxedThrough, LongConsumer restart) {
        this.shard = shard;
        this.context = context;
        this.relaxedThrough = relaxedThrough;
        this.restart = restart;
        map = context.view().shardMap();
    }

    /** For a fork. */
    void onQueriesChanged(List<QueryInfo> live) {
        divisible = live.size() != 1
                || (map.spareSlices(live.get(0), false) > 0
                        && Engine.splitsByKey(live.get(0).registration().wholePlan()));
    }

    Limits limitsAfter(long from) {
        if (from < Math.max(1, map.floorOf(shard))) {
            return Limits.NONE;
        }
        MemoryAccount memory = context.environment().memory();
        boolean isFinal = !divisible || from < relaxedThrough || !map.canSplit(shard, from + 1);
        if (isFinal && from < map.fitsThrough(shard)) {
            return Limits.NONE;
        }
        ShardBudget budget = context.budget();
        return new Limits(
                memory.indivisibleStateBytes(),
                isFinal ? memory.indivisibleStateBytes() : shard.isForked() ? budget.stateBytes() : memory.pieceBytes(),
                isFinal ? memory.indivisiblePieceBytes() : memory.pieceBytes(),
                isFinal,
                !shard.isForked());
    }

    boolean isHolding() {
        return !lapses.isEmpty();
    }

    void add(long from, List<Outgrowth> folds, Limits limits) {
        if (!folds.isEmpty()) {
            lapses.add(new Lapse(from, folds, limits.isFinal()));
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

    void review() {
        while (isHolding() && remaining(lapses.element()).isEmpty()) {
            lapses.remove();
            askAt = 0;
        }
        if (!isHolding()) {
            held.forEach(Runnable::run);
            held.clear();
        } else if (lapses.element().from()
                < (lapses.element().atLimit() ? map.fitsThrough(shard) : map.floorOf(shard))) {
            // Another replica got through, so no split can be dated early enough.
            restart.accept(relaxedThrough);
        } else if (!asking && context.view().time() >= askAt && map.hasCheckpoints(shard)) {
            ask(lapses.element());
        }
    }

    private void ask(Lapse lapse) {
        List<Outgrowth> folds = remaining(lapse);
        long pieceBytes = context.environment().memory().pieceBytes();
        long stateBytes = context.budget().stateBytes();
        List<Submission.Load> loads = folds.stream()
                .map(Outgrowth::cost)
                .map(fold -> new Submission.Load(
                        fold.queryIds(),
                        1
                                + Math.max(
                                        fold.outputBytes(),
                                        lapse.atLimit()
                                                ? fold.stateBytes()
                                                : fold.stateBytes() * pieceBytes / stateBytes)))
                .toList();
        List<Bytes> bounds = folds.size() == 1 ? folds.get(0).keyBounds() : List.of();
        long epochEnd = shard.lane().epochEnd(lapse.from());
        long knownChange = map.changedAt();
        asking = true;
        context.ticks()
                .submit(
                        new Submission.Outgrown(shard, epochEnd, pieceBytes, 0, lapse.atLimit(), loads, bounds)
                                .condensed(),
                        outcome -> {
                            asking = false;
                            askAt = context.view().time() + ASK_GAP_MS;
                            if (outcome instanceof Outcome.Done && map.changedAt() == knownChange && !lapse.atLimit()) {
                                restart.accept(lapse.from() + RELAXED_MS);
                            }
                        });
    }

    private List<Outgrowth> remaining(Lapse lapse) {
        return lapse.folds().stream()
                .filter(fold -> Arrays.stream(fold.cost().queryIds())
                        .mapToObj(context.view().catalog()::query)
                        .anyMatch(query -> query != null && map.foldsUntil(shard, query) > lapse.from()))
                .toList();
    }
}
