package dev.millrace.cluster.reduce;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;

/** The memory that hands wait in. They leave a quarter of the inboxes' share to the replicas, which can do without them. */
final class HandRoom {
    private final MemoryAccount.Share share;
    private final MemoryAccount.Share.Holding holding;

    HandRoom(MemoryAccount memory) {
        share = memory.share(MemoryUse.INBOXES);
        holding = share.newHolding();
    }

    boolean fits(long bytes) {
        return share.usedBytes() + bytes <= share.limitBytes() * 3 / 4;
    }

    long bytes() {
        return holding.bytes();
    }

    void resize(long bytes) {
        holding.resize(bytes);
    }
}
