package dev.millrace.cluster.view;

import dev.millrace.engine.KeyRange;
import java.util.Arrays;

/**
 * A shard that was split off another. It starts from a checkpoint that its parent took at or before the edge, and works the
 * log again from there, so no state and no result has to be handed over while it changes.
 *
 * @param streamId the one stream that its queries read
 * @param queryIds those that it was born with, in rising order. Some may since have left, and none ever joins
 * @param edge an epoch's edge. The parent gives these queries' windows that are placed at or before it, and this shard the rest
 * @param splitAt the time of the tick that made it, which is after the edge
 */
public record Fork(
        ShardId shard, ShardId parent, int streamId, long[] queryIds, KeyRange keys, long edge, long splitAt) {
    private static final long LOG_KEPT_BEFORE_EDGE_MS = 30_000;
    private static final int NO_PARENT = -1;

    /** Stored by position, so new ones go last. */
    public enum Stage {
        /** It depends on its parent's checkpoints, which therefore stay at or before the edge. */
        NEWBORN,
        /** It has checkpoints of its own. */
        ESTABLISHED,
        /** All its results have expired, and it has no replicas. */
        RETIRED,
        /** Comes before retiring. Its queries have all left, and their results are on two disks, so its replicas only keep those. */
        FINISHED
    }

    /** The shard of a {@link Backfill}. It has no parent, and starts from nothing at an edge in the past. */
    public static Fork ofBackfill(ShardId shard, int streamId, long[] queryIds, long edge, long createdAt) {
        return new Fork(shard, new ShardId(shard.lane(), NO_PARENT), streamId, queryIds, KeyRange.ALL, edge, createdAt);
    }

    public boolean isBackfill() {
        return parent.partition() == NO_PARENT;
    }

    public boolean has(long queryId) {
        return Arrays.binarySearch(queryIds, queryId) >= 0;
    }

    /**
     * While it is newborn, the log is not cut past this, and it is established only with a checkpoint as new. Its parent's last one
     * nearly always is.
     */
    public long needsLogFrom() {
        return edge - LOG_KEPT_BEFORE_EDGE_MS;
    }
}
