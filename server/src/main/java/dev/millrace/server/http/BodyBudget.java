package dev.millrace.server.http;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory that request bodies hold, across all connections, from their first byte until their reply. */
final class BodyBudget {
    /** Small requests may go this far past the limit, so that a few large ones cannot shut them out. */
    private static final long SMALL_RESERVE_BYTES = 4 << 20;

    private static final int SMALL_BYTES = 64 << 10;
    private static final long RETRY_AFTER_MS = 100;

    private final long limit;
    private final AtomicLong held = new AtomicLong();

    BodyBudget(long limit) {
        this.limit = limit;
    }

    /** A body may outgrow the limit while the others leave it room, so the largest allowed fits on the smallest node. */
    void grow(long fromBytes, long toBytes) {
        long heldByOthers = held.getAndAdd(toBytes - fromBytes) - fromBytes;
        if (heldByOthers >= limit + (toBytes <= SMALL_BYTES ? SMALL_RESERVE_BYTES : 0)) {
            release(toBytes - fromBytes);
            throw new MillraceException(
                    ErrorCode.OVERLOADED, "this node is receiving too much at once", RETRY_AFTER_MS);
        }
    }

    void release(long bytes) {
        held.addAndGet(-bytes);
    }
}
