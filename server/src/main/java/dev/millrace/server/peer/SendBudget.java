package dev.millrace.server.peer;

/** Bounds the bytes that wait for each peer, and for all of them together. */
final class SendBudget {
    /** A peer that is keeping up has less than this waiting, and is not punished for those that are not. */
    private static final long ALWAYS_ALLOWED_BYTES = 64 << 10;

    private final long peerLimit;
    private final long totalLimit;
    private long total;

    SendBudget(long memoryBytes) {
        peerLimit = Math.min(memoryBytes / 8, 128 << 20);
        totalLimit = memoryBytes / 4;
    }

    /** Looks only at what already waits, so that a frame larger than the limit can still pass. */
    boolean admitsMore(long waitingForPeer) {
        return waitingForPeer < ALWAYS_ALLOWED_BYTES || (waitingForPeer < peerLimit && total < totalLimit);
    }

    void add(long bytes) {
        total += bytes;
    }
}
