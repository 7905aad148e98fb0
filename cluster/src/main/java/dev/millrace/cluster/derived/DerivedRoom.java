package dev.millrace.cluster.derived;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;

/**
 * What a node's derived streams hold, in the share for windows. Each input is sure of an even part, so that small streams go on whatever
 * the others do. More than that it gets only while the share has room.
 */
final class DerivedRoom {
    /** Past this, an input asks for no more while it has a whole window. The rest wait among the stored results. */
    static final long READ_AHEAD_BYTES = 2 << 20;

    private static final int PARTS_IN_SHARE = 8;

    private final MemoryAccount.Share share;
    private int inputs;

    DerivedRoom(MemoryAccount memory) {
        share = memory.share(MemoryUse.WINDOWS);
    }

    MemoryAccount.Share share() {
        return share;
    }

    /** Negative for inputs that have closed. */
    void addInputs(int count) {
        inputs += count;
    }

    long evenBytes() {
        return Math.min(READ_AHEAD_BYTES, 1 + share.mostBytes() / PARTS_IN_SHARE / Math.max(1, inputs));
    }
}
