package dev.millrace.server.peer;

import dev.millrace.cluster.runtime.MemoryAccount;

/** Bounds the bytes that wait for each peer, and for all of them together. */
final class SendBudget {
    /** A peer that is keeping up has less than this waiting, and is not punished for those that are not. */
    private static final long ALWAYS_ALLOWED_BYTES = 64 << 10;

    private final MemoryAccount.Share memory;
    private final double portion;

    /** It admits frames while less than this portion of the memory is in use. */
    SendBudget(MemoryAccount.Share memory, double portion) {
        this.memory = memory;
        this.portion = portion;
    }

    static boolean isSmall(long bytes) {
        return bytes < ALWAYS_ALLOWED_BYTES;
    }

    /** Looks only at what already waits, so that a frame larger than the limit can still pass. */
    boolean admitsMore(long waitingForPeer) {
        double limitBytes = portion * memory.limitBytes();
        return isSmall(waitingForPeer) || (waitingForPeer < limitBytes / 2 && memory.usedBytes() <= limitBytes);
    }

    void add(long bytes) {
        if (bytes >= 0) {
            memory.take(bytes);
        } else {
            memory.giveBack(-bytes);
        }
    }
}
