package dev.millrace.server.runtime;

import com.sun.management.ThreadMXBean;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Loop;
import java.lang.management.ManagementFactory;

/** What the node's threads use, as {@link GivingWay} needs to know it. Safe from any thread. */
public final class ThreadUse implements GivingWay.Use {
    private static final long SPAN_MS = 500;

    private final Loop loop;
    private final Clock clock;
    private final int cores;

    /** The loop's own, as are the next two. */
    private long loopCpuNanos;

    private long processCpuMs;
    private long sampledAtNanos;
    private volatile double loopBusy;
    private volatile double coresBusy;

    public ThreadUse(Loop loop, Clock clock, int cores) {
        this.cores = cores;
        this.loop = loop;
        this.clock = clock;
        processCpuMs = clock.cpuMs();
        sampledAtNanos = clock.steadyNanos();
        sampleAgainAndAgain();
    }

    @Override
    public long allocatedBytes() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }

    @Override
    public long cpuNanos() {
        return clock.threadCpuNanos();
    }

    @Override
    public double coresBusy() {
        return coresBusy;
    }

    @Override
    public double loopBusy() {
        return loopBusy;
    }

    private void sampleAgainAndAgain() {
        loop.schedule(SPAN_MS, () -> {
            long nowNanos = clock.steadyNanos();
            long cpuNanos = clock.threadCpuNanos();
            loopBusy = (double) (cpuNanos - loopCpuNanos) / (nowNanos - sampledAtNanos);
            loopCpuNanos = cpuNanos;
            long cpuMs = clock.cpuMs();
            coresBusy = (cpuMs - processCpuMs) * 1e6 / (nowNanos - sampledAtNanos) / cores;
            processCpuMs = cpuMs;
            sampledAtNanos = nowNanos;
            sampleAgainAndAgain();
        });
    }
}
