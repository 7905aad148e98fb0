package dev.millrace.cluster.runtime;

/**
 * Tells how much of a silence this node was there to hear. In a long turn, a collection or a pause it hears nothing, whatever has been
 * sent. Its owner must ask at least every 100 ms.
 */
public final class Listening {
    /** The node stood still for the rest of a longer gap between two questions. */
    private static final long LONGEST_GAP_MS = 250;

    /** A node that has heard nothing for so long is far behind, whatever the cause. */
    private static final long LONGEST_EXCUSED_MS = 10_000;

    private final Clock clock;
    private long askedAtMs;
    private long stoodMs;

    public Listening(Clock clock) {
        this.clock = clock;
        askedAtMs = clock.steadyMs();
    }

    /** For a silence that has lasted so long until now. */
    public long partOf(long silenceMs) {
        long nowMs = clock.steadyMs();
        long gapMs = nowMs - askedAtMs;
        askedAtMs = nowMs;
        stoodMs = (silenceMs > gapMs ? stoodMs : 0) + Math.max(0, Math.min(gapMs, silenceMs) - LONGEST_GAP_MS);
        return silenceMs > LONGEST_EXCUSED_MS ? silenceMs : silenceMs - stoodMs;
    }
}
