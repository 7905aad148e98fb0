package dev.millrace.engine.alarm;

import java.util.function.LongUnaryOperator;

/** The log's time at which a shard's windows close. That is their end, unless they are on measured time. */
public final class CloseTimes {
    private LongUnaryOperator byEnd = LongUnaryOperator.identity();
    private long togetherThrough = Long.MIN_VALUE;
    private long togetherAt;
    private long closingThrough = Long.MIN_VALUE;

    /** For a watermark that trails the log's clock. */
    public void closeAt(LongUnaryOperator timeOfEnd) {
        byEnd = timeOfEnd;
    }

    /** The open windows that end by this watermark all close at this time. */
    public void closeTogether(long watermark, long time) {
        togetherThrough = watermark;
        togetherAt = time;
    }

    /** The windows through this end are about to close. No rows, orders or marks come between them. */
    public void beginClosing(long through) {
        closingThrough = through;
    }

    long closingThrough() {
        return closingThrough;
    }

    long of(long end) {
        return end <= togetherThrough ? togetherAt : byEnd.applyAsLong(end);
    }

    /** The log's time does not move between this window's close and that of any that ends by the returned time. */
    long sameThrough(long end) {
        return Math.max(end, togetherThrough);
    }
}
