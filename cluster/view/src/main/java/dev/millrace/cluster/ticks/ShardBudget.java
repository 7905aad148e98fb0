package dev.millrace.cluster.ticks;

import dev.millrace.engine.FoldCost;
import java.util.List;

/**
 * What the large folds of one shard may cost together. Work is counted and not timed, so a slow node or a cold JIT makes no query
 * look costly, and one second is evidence enough.
 *
 * @param work in units a second
 * @param roomBytes what the node has for all its windows
 */
public record ShardBudget(long work, long roomBytes) {
    /** A whole budget, as {@link #weigh} counts. */
    public static final long WHOLE = 1000;

    /** A fold that costs less than this is never worth a shard. */
    private static final long LARGE = WHOLE / 16;

    /** A checkpoint is made, saved and copied whole. */
    private static final long MOST_STATE_BYTES = 128 << 20;

    public long stateBytes() {
        return Math.max(1, Math.min(MOST_STATE_BYTES, roomBytes / 16));
    }

    /** A fold with no more state than this is not {@linkplain #isLarge large} for it. */
    public long smallStateBytes() {
        return stateBytes() / 16;
    }

    /** Forks wait from here on, which leaves the rest to the founding shards. */
    public boolean isFullWith(long usedBytes) {
        return spareBytes(usedBytes) < 0;
    }

    /** What may be added before it {@linkplain #isFullWith is full}. */
    public long spareBytes(long usedBytes) {
        return roomBytes - roomBytes / 10 - usedBytes;
    }

    /** Shards move away from here on, and queries that must be stopped are stopped down to here. */
    public boolean isCrowdedWith(long usedBytes) {
        return usedBytes > roomBytes - roomBytes / 4;
    }

    public long weigh(FoldCost fold) {
        return Math.max(WHOLE * fold.work() / work, weighState(fold));
    }

    public long weighState(FoldCost fold) {
        return WHOLE * fold.stateBytes() / stateBytes();
    }

    public boolean isLarge(FoldCost fold) {
        return weigh(fold) > LARGE;
    }

    public boolean isExceededBy(List<FoldCost> folds) {
        return folds.stream().filter(this::isLarge).mapToLong(this::weigh).sum() > WHOLE;
    }
}
