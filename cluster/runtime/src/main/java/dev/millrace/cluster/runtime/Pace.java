package dev.millrace.cluster.runtime;

/**
 * How many bytes to ask for at once. It grows while answers come about as quickly as they ever did, and shrinks once they queue. So a copy
 * keeps only a fraction of a second on a narrow link.
 */
public final class Pace {
    private static final int LEAST_BYTES = 16 << 10;
    private static final int FIRST_BYTES = 32 << 10;
    private static final long QUEUEING_MS = 100;

    private final int mostBytes;
    private int bytes = FIRST_BYTES;
    private long quickestMs = Long.MAX_VALUE;

    public Pace(int mostBytes) {
        this.mostBytes = mostBytes;
    }

    public int bytes() {
        return Math.min(bytes, mostBytes);
    }

    public void onAnswer(long tookMs) {
        quickestMs = Math.min(quickestMs, tookMs);
        if (tookMs <= quickestMs + QUEUEING_MS) {
            bytes = 2 * bytes();
        } else if (tookMs > quickestMs + 2 * QUEUEING_MS) {
            slowDown();
        }
    }

    void slowDown() {
        bytes = Math.max(LEAST_BYTES, bytes() / 2);
    }
}
