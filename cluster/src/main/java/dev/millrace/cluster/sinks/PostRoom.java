package dev.millrace.cluster.sinks;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;

/** The sinks' part of the memory for replies. Receivers that hang cannot take the rest from users. Any thread may ask about it. */
final class PostRoom {
    /** A post may always be so long, so that slow receivers cannot keep the others waiting. Each takes a tick, however short it is. */
    static final int ASSURED_BYTES = 16 << 10;

    private static final int PARTS_IN_SHARE = 3;
    private static final int POSTS_IN_ROOM = 4;
    private static final int ASSURED_POSTS_IN_A_PIECE = 32;

    private final MemoryAccount.Share.Holding charged;
    private final MemoryAccount.Share catalog;
    private final long limitBytes;
    private final long assuredBytes;
    /** The keys that sinks have fired. They may stay for good, so they have a part of their own, and hold up no post. */
    private final MemoryAccount.Share.Holding keys;

    private volatile boolean hasRoomForKeys = true;
    private volatile boolean isFull;

    PostRoom(MemoryAccount memory) {
        MemoryAccount.Share replies = memory.share(MemoryUse.REPLIES);
        catalog = memory.share(MemoryUse.CATALOG);
        charged = replies.newHolding();
        keys = replies.newHolding();
        limitBytes = replies.limitBytes() / PARTS_IN_SHARE;
        assuredBytes = Math.min(ASSURED_BYTES, memory.indivisiblePieceBytes() / ASSURED_POSTS_IN_A_PIECE);
    }

    /** The size at which to cut a post that would usually be so long. */
    long fit(int usualBytes) {
        return Math.max(assuredBytes, isFull ? 0 : Math.min(usualBytes, limitBytes / POSTS_IN_ROOM));
    }

    /** For what a sink keeps of each alarm that it follows. That grows with the definitions, and must hold up no post. */
    MemoryAccount.Share.Holding newHoldingForAlarms() {
        return catalog.newHolding();
    }

    long limitBytes() {
        return limitBytes;
    }

    /** For each of the things that one sink keeps of its recent changes. */
    long limitForRecentBytes() {
        return limitBytes / POSTS_IN_ROOM;
    }

    boolean isFull() {
        return isFull;
    }

    boolean hasRoomForKeys() {
        return hasRoomForKeys;
    }

    /** As {@link #take}, for fired keys. */
    void takeForKeys(long bytes) {
        keys.resize(keys.bytes() + bytes);
        hasRoomForKeys = keys.bytes() < limitBytes;
    }

    /** Negative to give back. Call it on the loop. */
    void take(long bytes) {
        charged.resize(charged.bytes() + bytes);
        isFull = charged.bytes() > limitBytes;
    }
}
