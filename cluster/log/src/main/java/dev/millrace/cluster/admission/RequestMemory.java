package dev.millrace.cluster.admission;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.records.Priority;

/** The memory of the requests that a node has in hand, whether they wait, are under way or were passed on. */
public final class RequestMemory {
    private final MemoryAccount.Share share;

    /** What the one request that is too large for the share has beyond half of it. It is not held against the others. */
    private long excessBytes;

    public RequestMemory(MemoryAccount.Share share) {
        this.share = share;
    }

    /** A flood of one priority leaves room for those above it. */
    public boolean tryTake(long bytes, Priority priority) {
        double portion = switch (priority) {
            case LOW -> 0.6;
            case NORMAL -> 0.8;
            case HIGH -> 1;
        };
        long excess = excessOf(bytes);
        if (share.usedBytes() - excessBytes + bytes - excess > portion * share.limitBytes()
                || (excess > 0 && excessBytes > 0)) {
            return false;
        }
        share.take(bytes);
        excessBytes += excess;
        return true;
    }

    public void giveBack(long bytes) {
        share.giveBack(bytes);
        excessBytes -= excessOf(bytes);
    }

    long limitBytes() {
        return share.limitBytes();
    }

    private long excessOf(long bytes) {
        return Math.max(0, bytes - share.limitBytes() / 2);
    }
}
