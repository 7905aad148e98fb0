package dev.millrace.records;

import org.jspecify.annotations.Nullable;

/**
 * How a stream tells that its rows of some measured time have all come. The watermark is an instant that starts at 0 and
 * never falls. A row is <em>late</em> if its stamp is below it, is NULL, or is too far ahead of the log's clock.
 *
 * @param column the place of the TIMESTAMP column that holds the stamps
 * @param followsData whether the watermark is {@code delayMs} behind the stamps, and not behind {@code accepted_at}
 * @param maxAheadMs how far a stamp may be ahead of {@code accepted_at}
 * @param maxJumpMs how far a single row may move a watermark that follows the data
 */
public record Watermark(int column, boolean followsData, long delayMs, long maxAheadMs, long maxJumpMs) {
    private static final String LATE_SUFFIX = "_late";

    /**
     * That of every derived stream, whose first column is the last instant of the window that gave the row. It is told where to move, so
     * it has no jump to judge, and no stream of a user's can have that.
     */
    public static final Watermark DERIVED = new Watermark(0, true, 0, 0, 0);

    /** The name under which a stream's late rows are read. */
    public static Name companionOf(Name stream) {
        return new Name(stream.written() + LATE_SUFFIX, stream.quoted());
    }

    /** The stream whose late rows this name would stand for, if that has a watermark. */
    public static @Nullable Name ownerOf(Name companion) {
        int length = companion.written().length() - LATE_SUFFIX.length();
        return length > 0 && companion.key().endsWith(LATE_SUFFIX)
                ? new Name(companion.written().substring(0, length), companion.quoted())
                : null;
    }

    public boolean isDerived() {
        return maxJumpMs == 0 && followsData;
    }

    /** The watermark when what it follows has reached this instant. */
    public long behind(long time) {
        return Math.max(0, time - delayMs);
    }

    /** Whether it follows old data. A replay is sent one request at a time, so its watermark waits for a request that is held up. */
    public boolean isReplay(long watermark, long clock) {
        return followsData && watermark < behind(clock) - maxJumpMs;
    }

    /** For a row that was accepted at this time, under this watermark. */
    public boolean isLate(long stamp, long acceptedAt, long watermark) {
        return stamp < watermark || stamp > acceptedAt + maxAheadMs;
    }

    public boolean isLate(ColumnBatch rows, int row, long acceptedAt, long watermark) {
        ColumnVector stamps = rows.column(column);
        return stamps.isNull(row) || isLate(stamps.longs[row], acceptedAt, watermark);
    }
}
