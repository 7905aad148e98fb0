package dev.millrace.cluster.delivery;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.WindowsClaim;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.List;

/**
 * What users' subscriptions take in order to follow their queries, apart from the lines on their way out. A subscriber can resume elsewhere,
 * and a stopped query cannot go on. So beyond a floor they have only a part of what state leaves, and are in no share of it.
 */
final class FollowingRoom {
    private static final long SUBSCRIPTION_BYTES = 5_000;
    private static final long NAME_BYTES = 800;

    /** So much is among a node's fixed costs. */
    private static final long FREE_BYTES = 4 << 20;

    private static final long RETRY_AFTER_MS = 1_000;

    private final MemoryAccount memory;
    private long usedBytes;

    FollowingRoom(MemoryAccount memory) {
        this.memory = memory;
    }

    /** A query on measured time is followed together with its twin. */
    static long bytesOf(List<Start> starts, int awaitedNames) {
        long twins = starts.stream()
                .filter(start -> start.lives().stream().anyMatch(life -> life.measured() != null))
                .count();
        return SUBSCRIPTION_BYTES + NAME_BYTES * (starts.size() + twins + awaitedNames);
    }

    /** Negative to give back. */
    void take(long bytes) {
        usedBytes += bytes;
    }

    boolean hasRoomFor(long bytes) {
        return usedBytes + bytes <= limitBytes();
    }

    boolean isHalfEmpty() {
        return hasRoomFor(usedBytes);
    }

    /** Whether state has since grown into what they took. There is a margin, so that state which comes and goes ends none. */
    boolean isOverdrawn() {
        return usedBytes > FREE_BYTES && usedBytes > limitBytes() + memory.heapBytes() / 20;
    }

    MillraceException refusal() {
        return new MillraceException(
                ErrorCode.OVERLOADED,
                "the queries that subscribers follow on this node take " + (usedBytes >> 20) + " of the "
                        + (limitBytes() >> 20)
                        + " MiB that its heap has for them; use another node, follow fewer, or give it more memory",
                RETRY_AFTER_MS);
    }

    /** A third of the catalog is enough to follow every query once. */
    private long limitBytes() {
        return FREE_BYTES
                + memory.heapBytes() / 50
                + memory.share(MemoryUse.CATALOG).usedBytes() / 3
                + WindowsClaim.of(memory).spareForSubscribers();
    }
}
