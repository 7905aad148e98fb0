package dev.millrace.cluster.runtime;

/**
 * Notices when this node has stood still, by the time between two looks. So its owner must look more often than the shortest pause.
 * Both clocks are watched, since the steady one stops with a suspended machine. Safe from any thread.
 */
public final class Pauses {
    private final Clock clock;
    private final long shortestMs;
    private long steadyMs;
    private long wallMs;
    private boolean hasPaused;
    private long endedAtMs;

    public Pauses(Clock clock, long shortestMs) {
        this.clock = clock;
        this.shortestMs = shortestMs;
        steadyMs = clock.steadyMs();
        wallMs = clock.wallMs();
    }

    public synchronized boolean hasAny() {
        look();
        return hasPaused;
    }

    public synchronized boolean hasOneEndedWithin(long spanMs) {
        return hasAny() && steadyMs - endedAtMs < spanMs;
    }

    public synchronized void look() {
        long steadyNowMs = clock.steadyMs();
        long wallNowMs = clock.wallMs();
        if (Math.max(steadyNowMs - steadyMs, wallNowMs - wallMs) >= shortestMs) {
            hasPaused = true;
            endedAtMs = steadyNowMs;
        }
        steadyMs = steadyNowMs;
        wallMs = wallNowMs;
    }
}
