package dev.millrace.cluster.sinks;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;

/** The sinks' part of the memory for replies. Receivers that hang cannot take the rest from users. Any thread may ask about it. */
final class PostRoom {
    private static final int PARTS_IN_SHARE = 3;

    private final MemoryAccount.Share.Holding charged;
    private final long limitBytes;
    private volatile boolean isFull;

    PostRoom(MemoryAccount memory) {
        MemoryAccount.Share replies = memory.share(MemoryUse.REPLIES);
        charged = replies.newHolding();
        limitBytes = replies.limitBytes() / PARTS_IN_SHARE;
    }

    long limitBytes() {
        return limitBytes;
    }

    boolean isFull() {
        return isFull;
    }

    /** Negative to give back. Call it on the loop. */
    void take(long bytes) {
        charged.resize(charged.bytes() + bytes);
        isFull = charged.bytes() > limitBytes;
    }
}
