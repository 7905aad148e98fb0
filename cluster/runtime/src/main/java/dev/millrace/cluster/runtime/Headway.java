package dev.millrace.cluster.runtime;

/**
 * Whether this node's cores could take more work. Only time that was used counts against them, so a node whose host stood still, or lent its
 * cores to other guests, is late and yet has CPU to spare. Shared cores are full once they use all that the host leaves them. Work that is done only to save time, such as a race, asks here first.
 *
 * <p>It looks only when it is asked, and has no timer. Safe from any thread.
 */
public final class Headway {
    /** The system counts CPU time in steps of 10 ms. */
    private static final long SPAN_MS = 100;

    /** Long enough that the burst at a whole second does not look like an overload. */
    private static final double MEMORY_MS = 500;

    private static final double ROOMY = 0.6;
    private static final double FULL = 0.85;

    private final Clock clock;
    private final int cores;

    // Guarded by this.
    private long cpuMs;
    private double busyShare;

    private volatile long lookedAtMs;
    private volatile double spareShare = 1;

    public Headway(Clock clock, int cores) {
        this.clock = clock;
        this.cores = cores;
        lookedAtMs = clock.steadyMs();
        cpuMs = neededCpuMs();
    }

    public boolean hasSpareCpu() {
        return spareShare() > 0;
    }

    /** How much of a budget for optional work to use: 1 while the cores have room, and falling to 0 as they fill. */
    public double spareShare() {
        long nowMs = clock.steadyMs();
        if (nowMs - lookedAtMs >= SPAN_MS) {
            look(nowMs);
        }
        return spareShare;
    }

    /** On a small node the optimising compiler takes all that is left, for the first minute. */
    private long neededCpuMs() {
        return clock.cpuMs() - clock.optimiserCpuMs();
    }

    private synchronized void look(long nowMs) {
        long spanMs = nowMs - lookedAtMs;
        if (spanMs < SPAN_MS) {
            return;
        }
        long cpuNowMs = neededCpuMs();
        double busy = Math.max((double) (cpuNowMs - cpuMs) / spanMs / cores, clock.sharedCoresBusy());
        busyShare = busy + (busyShare - busy) * StrictMath.exp(-spanMs / MEMORY_MS);
        cpuMs = cpuNowMs;
        lookedAtMs = nowMs;
        spareShare = Math.max(0, Math.min(1, (FULL - busyShare) / (FULL - ROOMY)));
    }
}
