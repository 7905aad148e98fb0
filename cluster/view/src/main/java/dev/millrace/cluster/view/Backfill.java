package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import java.util.List;

/**
 * One pass over a stream's past, for queries that start before they were created. It runs in a {@link Fork} that has no parent.
 *
 * @param firstTick where its reading begins, a little before the fork's edge
 * @param createdByTick the index of the tick that created its queries
 * @param watermark that of the stream's {@link Footing} when its first query starts
 * @param tableIds those that its queries read
 * @param savedThrough its shards' own cut. It begins at the fork's edge
 */
public record Backfill(
        ShardId shard,
        int streamId,
        long firstTick,
        long createdByTick,
        long watermark,
        List<Integer> tableIds,
        long savedThrough) {
    /** The ticks of so long before the edge are read too, since a stall in them may mark windows after it. */
    public static final long LEAD_IN_MS = 10_000;

    /** A query's first epoch is read whole, so this is the earliest start that needs nothing from before the time. */
    public static long firstStartAfter(long goneThrough) {
        return Lane.WHOLE_SECONDS.epochEnd(goneThrough - 1) + 1;
    }

    Backfill savedThrough(long time) {
        return new Backfill(shard, streamId, firstTick, createdByTick, watermark, tableIds, time);
    }

    /** Only windows on {@code accepted_at} can begin earlier than their query gives them, and leave nothing untold. */
    public static boolean mayBeginUnseen(Lane lane, boolean onMeasuredTime) {
        return lane.hasWindows() && !onMeasuredTime;
    }
}
