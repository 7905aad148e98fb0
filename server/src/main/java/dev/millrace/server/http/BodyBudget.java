package dev.millrace.server.http;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/** Bounds the memory that request bodies hold, across all connections, from their first byte until their reply. */
final class BodyBudget {
    /** Small requests may go this far past the limit, so that a few large ones cannot shut them out. */
    private static final long SMALL_RESERVE_BYTES = 4 << 20;

    private static final int SMALL_BYTES = 64 << 10;
    private static final long RETRY_AFTER_MS = 100;

    private final MemoryAccount.Share memory;

    BodyBudget(MemoryAccount account) {
        memory = account.share(MemoryUse.BODIES);
    }

    /** A body may outgrow the limit while the others leave it room, so the largest allowed fits on the smallest node. */
    void grow(long fromBytes, long toBytes) {
        memory.take(toBytes - fromBytes);
        long heldByOthers = memory.usedBytes() - toBytes;
        if (heldByOthers >= memory.limitBytes() + (toBytes <= SMALL_BYTES ? SMALL_RESERVE_BYTES : 0)) {
            release(toBytes - fromBytes);
            throw new MillraceException(
                    ErrorCode.OVERLOADED, "this node is receiving too much at once", RETRY_AFTER_MS);
        }
    }

    void release(long bytes) {
        memory.giveBack(bytes);
    }
}
