package dev.millrace.client.transport;

/** How lately one node has got requests into the log. Threads share it as a hint, so a lost update does no harm. */
public final class Service {
    private volatile long servedAtMs = Long.MIN_VALUE / 2;
    private volatile long newestSentAtMs = Long.MIN_VALUE / 2;

    public void onServed(long sentAtMs, long nowMs) {
        servedAtMs = nowMs;
        if (sentAtMs > newestSentAtMs) {
            newestSentAtMs = sentAtMs;
        }
    }

    /** Whether it has served a request that was sent after this time. */
    public boolean hasServedSince(long sentAtMs) {
        return newestSentAtMs > sentAtMs;
    }

    long servedAtMs() {
        return servedAtMs;
    }

    long newestSentAtMs() {
        return newestSentAtMs;
    }
}
