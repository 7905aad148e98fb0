package dev.millrace.server.http;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;

/** Bounds the memory that request bodies hold, across all connections, from their first byte until their reply. */
final class BodyBudget {
    /** Small requests may go this far past the limit, so that a few large ones cannot shut them out. */
    private static final long SMALL_RESERVE_BYTES = 4 << 20;

    private static final int SMALL_BYTES = 64 << 10;
    private static final long RETRY_AFTER_MS = 100;

    /** Its fingerprint, place and span, its row, and what finds the other lines of its point. */
    private static final int LINE_BYTES = 150;

    private final MemoryAccount.Share memory;
    private final long mostLines;

    BodyBudget(MemoryAccount account) {
        memory = account.share(MemoryUse.BODIES);
        mostLines = account.heapBytes() / 5 / LINE_BYTES;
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

    /** For a body of line protocol that it holds, before that is read. Returns what to release at the reply. */
    long growForLines(Bytes body) {
        long lines = 1;
        for (int at = body.offset(); at < body.offset() + body.length(); at++) {
            lines += body.array()[at] == '\n' ? 1 : 0;
        }
        if (lines > mostLines) {
            throw new MillraceException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "this node's heap has room for " + mostLines
                            + " lines in one body; nothing was applied. Send smaller ones");
        }
        grow(body.array().length, body.array().length + LINE_BYTES * lines);
        return LINE_BYTES * lines;
    }

    void release(long bytes) {
        memory.giveBack(bytes);
    }
}
