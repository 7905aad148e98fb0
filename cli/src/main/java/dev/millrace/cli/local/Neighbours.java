package dev.millrace.cli.local;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.server.runtime.SystemClock;
import java.util.function.IntSupplier;

/**
 * Tells when other processes need the cores that this one shares with them. A low priority does not make way for them, since Linux
 * first divides the cores evenly among sessions and containers. Safe from any thread.
 */
final class Neighbours {
    /** Long enough that the burst at a whole second is not taken for the load. */
    static final long SPELL_MS = 500;

    private static final double FULL = 0.85;
    private static final double BUSY = 0.4;

    private final Clock clock;
    private final IntSupplier cores;

    // Guarded by this.
    private long lookedAtMs;
    private long ownCpuMs;
    private double allShare;
    private double theirShare;

    /** @param cores all that the process may run on. It is asked only where the clock can tell that they are shared */
    Neighbours(Clock clock, IntSupplier cores) {
        this.clock = clock;
        this.cores = cores;
        lookedAtMs = clock.steadyMs();
        ownCpuMs = clock.cpuMs();
        clock.sharedCoresBusy();
    }

    static Neighbours ofThisProcess() {
        return new Neighbours(
                new SystemClock(), () -> CoreList.parse(CoreList.allowed()).cardinality());
    }

    /** Whether they used much of the cores in the last whole spell. */
    synchronized boolean areBusy() {
        long spanMs = clock.steadyMs() - lookedAtMs;
        if (spanMs >= SPELL_MS) {
            long cpuMs = clock.cpuMs();
            allShare = clock.sharedCoresBusy();
            theirShare = allShare == 0 ? 0 : allShare - (double) (cpuMs - ownCpuMs) / spanMs / cores.getAsInt();
            lookedAtMs += spanMs;
            ownCpuMs = cpuMs;
        }
        return theirShare > BUSY;
    }

    /** Whether they are busy, and the cores were full. */
    synchronized boolean needTheCores() {
        return areBusy() && allShare > FULL;
    }
}
