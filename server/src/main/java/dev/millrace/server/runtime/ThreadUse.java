package dev.millrace.server.runtime;

import com.sun.management.ThreadMXBean;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Loop;
import java.lang.management.ManagementFactory;

/** What the node's threads use, as {@link GivingWay} needs to know it. Safe from any thread. */
public final class ThreadUse {
    private static final long SPAN_MS = 500;

    private final Loop loop;
    private final Clock clock;

    /** The loop's own, as is the next. */
    private long loopCpuNanos;

    private long sampledAtNanos;
    private volatile double loopBusy;

    public ThreadUse(Loop loop, Clock clock) {
        this.loop = loop;
        this.clock = clock;
        sampledAtNanos = clock.steadyNanos();
        sampleAgainAndAgain();
    }

    /** By the calling thread, so far. */
    public static long allocatedBytes() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }

    /** The share of a core that the loop has lately used. */
    public double loopBusy() {
        return loopBusy;
    }

    private void sampleAgainAndAgain() {
        loop.schedule(SPAN_MS, () -> {
            long nowNanos = clock.steadyNanos();
            long cpuNanos = clock.threadCpuNanos();
            loopBusy = (double) (cpuNanos - loopCpuNanos) / (nowNanos - sampledAtNanos);
            loopCpuNanos = cpuNanos;
            sampledAtNanos = nowNanos;
            sampleAgainAndAgain();
        });
    }
}
