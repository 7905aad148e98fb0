package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.ShardBudget;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.FoldCost;
import dev.millrace.engine.WindowShard;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What a shard's folds cost, as of the last second of the log that it has worked through. */
final class CostMeter {
    private static final long SPAN_MS = 1000;

    /** While the node is short of room, states are measured this often, even if the shard stands still. */
    private static final long WHEN_FULL_MS = 300;

    private static final int MOST_FOLDS = 64;
    private static final int MOST_SLICES = 64;

    private record Reading(long stateBytes, List<FoldCost> folds, List<Bytes> keyBounds) {}

    private final ShardId shard;
    private final ShardContext context;
    private final Windows windows;
    private final Runnable onOverBudget;
    private Reading latest = new Reading(0, List.of(), List.of());
    private long countedFrom;
    private long calmFrom;
    private long measuredAt;
    private boolean measuring;

    /** {@code onOverBudget} runs when the shard comes to be so, and not again while it stays so. */
    CostMeter(ShardId shard, ShardContext context, Windows windows, long startTime, Runnable onOverBudget) {
        this.shard = shard;
        this.context = context;
        this.windows = windows;
        this.onOverBudget = onOverBudget;
        Fork fork = context.view().shardMap().fork(shard);
        countedFrom = startTime;
        calmFrom = Math.max(startTime, fork == null ? 0 : fork.splitAt());
    }

    NodeReport.Usage usage(long through) {
        long calmMs = Math.max(0, countedFrom - calmFrom);
        long stateBytes = windows.retainedBytes();
        List<FoldCost> folds = new ArrayList<>(latest.folds());
        if (stateBytes > latest.stateBytes()) {
            folds.add(new FoldCost(new long[0], stateBytes - latest.stateBytes(), 0, 0));
        }
        return new NodeReport.Usage(
                through, stateBytes, context.budget().roomBytes(), calmMs, folds, latest.keyBounds());
    }

    /** Measures if that is due. Every step so far has been handed to the windows. */
    void review(long advancedTo) {
        boolean spanEnded = Math.floorDiv(advancedTo, SPAN_MS) > Math.floorDiv(countedFrom, SPAN_MS);
        long now = context.view().time();
        if (measuring || (!spanEnded && now - measuredAt < WHEN_FULL_MS)) {
            return;
        }
        ShardBudget budget = context.budget();
        boolean isFull = budget.isFullWith(context.share(MemoryUse.WINDOWS).usedBytes());
        long spans = Math.max(1, (advancedTo - countedFrom) / SPAN_MS);
        measuredAt = now;
        countedFrom = spanEnded ? advancedTo : countedFrom;
        if (isFull || (spanEnded && (windows.takeWasBusy() || !latest.folds().isEmpty()))) {
            measuring = true;
            windows.inspect(
                    engine -> measure(engine, budget, spans, isFull, spanEnded),
                    reading -> take(reading, budget, advancedTo));
        }
    }

    /** On the windows' queue. */
    private Reading measure(WindowShard engine, ShardBudget budget, long spans, boolean isFull, boolean restarts) {
        boolean wantsAll = isFull || shard.isForked();
        List<FoldCost> folds =
                engine.costs(wantsAll ? 0 : budget.work() / 16, wantsAll ? 0 : budget.stateBytes() / 16).stream()
                        .map(fold -> spans == 1
                                ? fold
                                : new FoldCost(
                                        fold.queryIds(),
                                        fold.stateBytes(),
                                        fold.work() / spans,
                                        fold.outputBytes() / spans))
                        .filter(fold -> wantsAll || budget.isLarge(fold))
                        .sorted(Comparator.comparingLong(fold -> -budget.weigh(fold)))
                        .limit(MOST_FOLDS)
                        .toList();
        if (restarts) {
            engine.restartCosts();
        }
        boolean hasLoneCulprit = budget.isExceededBy(folds)
                && folds.stream().filter(budget::isLarge).count() == 1;
        return new Reading(
                engine.retainedBytes(),
                folds,
                hasLoneCulprit ? engine.splitKeys(folds.get(0).queryIds()[0], MOST_SLICES) : List.of());
    }

    private void take(Reading reading, ShardBudget budget, long asOf) {
        boolean wasOver = budget.isExceededBy(latest.folds());
        measuring = false;
        latest = reading;
        windows.tallyWork(reading.folds());
        if (reading.folds().stream().anyMatch(budget::isLarge)) {
            calmFrom = Math.max(calmFrom, asOf);
        }
        if (!wasOver && budget.isExceededBy(reading.folds())) {
            onOverBudget.run();
        }
    }
}
