package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;

/**
 * A durable batch, as the tick that took it in describes it.
 *
 * @param holders the ids of the members that were sent it, its entry node first
 * @param rowCount the rows that count, and so have offsets
 * @param skipped as in {@link LoggedRows}
 * @param laneMask a bit for each lane that had a query on the stream
 * @param watermark as in {@link LoggedRows}
 */
public record TickBatch(
        BatchId id,
        int streamId,
        int[] holders,
        long firstOffset,
        int rowCount,
        int[] skipped,
        int laneMask,
        long watermark) {
    public static final int ORDINARY_LANES =
            Lane.ORDINARY.stream().mapToInt(TickBatch::bitOf).sum();

    /** Of a stream with no watermark. */
    public TickBatch(
            BatchId id, int streamId, int[] holders, long firstOffset, int rowCount, int[] skipped, int laneMask) {
        this(id, streamId, holders, firstOffset, rowCount, skipped, laneMask, 0);
    }

    /** As it would have been logged if the lane had had a query on its stream. */
    public TickBatch alsoFor(Lane lane) {
        return rowCount == 0 || concerns(lane)
                ? this
                : new TickBatch(
                        id, streamId, holders, firstOffset, rowCount, skipped, laneMask | bitOf(lane), watermark);
    }

    public boolean skips(int row) {
        for (int pair = 0; pair < skipped.length; pair += 2) {
            if (skipped[pair] <= row && row < skipped[pair + 1]) {
                return true;
            }
        }
        return false;
    }

    public boolean concerns(Lane lane) {
        return (laneMask & bitOf(lane)) != 0;
    }

    @SuppressWarnings("EnumOrdinal") // Lanes are stored by position.
    public static int bitOf(Lane lane) {
        return 1 << lane.ordinal();
    }
}
