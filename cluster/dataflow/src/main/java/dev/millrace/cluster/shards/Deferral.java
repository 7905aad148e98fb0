package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.DivisibleSteps;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.RowsOverdue;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.WatermarkTrail;
import dev.millrace.records.Watermark;
import java.util.List;
import java.util.Objects;

/**
 * When a fork that works in parts may leave rows in the log until the watermark reaches them. A backlog that lands while the watermark waits
 * then takes no room. But the fork can save no checkpoint meanwhile, so it soon reads all that fits. If rows are still left, it has the wait cut, and then reads them. Only rows
 * that do not fit even so stop its query. This outlasts the run, which begins again for each further try.
 */
final class Deferral {
    /** Until then it keeps half of its room free, since most waits are over sooner. */
    private static final long FILLS_UP_AFTER_MS = 10_000;
    /** Longer than a hold, which should run its course. */
    private static final long PATIENCE_MS = 25_000;
    /** Each may give up only the slower half of the sources, or be lost in an election. */
    private static final int ASKS = 15;

    private static final long ASK_GAP_MS = 1000;
    private static final long STILL_FOR_MS = 1000;

    private final ShardId shard;
    private final ShardContext context;
    private final ClusterView view;

    /** How far the run had come when rows last became overdue. */
    private long overdueAt = Long.MIN_VALUE;

    private int asks;
    private long askedAt;

    Deferral(ShardId shard, ShardContext context) {
        this.shard = shard;
        this.context = context;
        view = context.view();
    }

    /** Whether an epoch that may add so much should be read in parts, since rows are piling up and the node's room is getting short. */
    boolean isCalledFor(long time, long heldBytes, long growthBytes) {
        return shard.isForked()
                && shard.lane().hasWindows()
                && heldBytes + growthBytes > leastLargeBytes()
                && isCrowdedBy(context.growingBytes().get() + growthBytes)
                && DivisibleSteps.areIn(shard, view)
                && standsStill(time);
    }

    /** With so much state it reads only what the watermark needs, if it {@link #mayLeave}. */
    long leavesFromBytes(StepLimits.Limits limits, long unreadForMs) {
        long mostBytes = context.environment().memory().oversizedStateBytes();
        if (unreadForMs < FILLS_UP_AFTER_MS) {
            return isCrowdedBy(0) ? leastLargeBytes() : Math.min(limits.stateBytes(), mostBytes) / 2;
        }
        // This is halfway from a crowded room to a full one, in which queries are stopped.
        if (isCrowdedBy(-context.budget().roomBytes() * 3 / 40)) {
            return leastLargeBytes();
        }
        // A lower limit only has the fork split. The last eighth is for the spans that the watermark will need.
        return limits.stateBytes() < mostBytes ? Long.MAX_VALUE : mostBytes - mostBytes / 8;
    }

    /**
     * Whether the step between these times may end with rows unread. A partial names one query for all that share its fold, so with several,
     * all rows are read before any of them ends.
     *
     * @param unreadSince when it last had none, or {@link Long#MAX_VALUE} if it has none
     */
    boolean mayLeave(long from, long to, long unreadSince) {
        ShardMap map = view.shardMap();
        List<QueryInfo> live = map.queriesOf(shard).stream()
                .filter(query -> map.foldsUntil(shard, query) > from)
                .toList();
        boolean isTimeUp = unreadSince <= overdueAt && asks == ASKS && to > askedAt;
        boolean mustSave = from < fork().edge() && fork().edge() <= to;
        return !isTimeUp
                && !mustSave
                && live.stream()
                        .allMatch(query -> query.measured() != null
                                && (live.size() == 1 || map.foldsUntil(shard, query) == Long.MAX_VALUE));
    }

    /** For a run that has had rows unread between these times. */
    void review(long unreadSince, long advancedTo) {
        if (advancedTo - unreadSince < PATIENCE_MS || view.backfills().isFarBehind(shard, advancedTo)) {
            return;
        }
        if (unreadSince > overdueAt) {
            overdueAt = advancedTo;
            asks = 0;
        }
        if (asks < ASKS && view.time() - askedAt >= ASK_GAP_MS) {
            asks++;
            askedAt = view.time();
            context.toVoters().accept(new RowsOverdue(fork().streamId(), advancedTo));
        }
    }

    private boolean standsStill(long time) {
        int streamId = fork().streamId();
        Watermark rule =
                Objects.requireNonNull(view.catalog().stream(streamId).schema().watermark());
        WatermarkTrail trail = view.watermarks(streamId);
        return view.spells(streamId).holds().isHeldAt(time)
                || (rule.followsData() && trail.at(time) == trail.at(time - STILL_FOR_MS));
    }

    private boolean isCrowdedBy(long moreBytes) {
        return context.budget().isCrowdedWith(context.share(MemoryUse.WINDOWS).usedBytes() + moreBytes);
    }

    private long leastLargeBytes() {
        return context.budget().stateBytes() / 16;
    }

    private Fork fork() {
        return Objects.requireNonNull(view.shardMap().fork(shard));
    }
}
