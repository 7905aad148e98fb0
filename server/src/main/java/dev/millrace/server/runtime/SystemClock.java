package dev.millrace.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import dev.millrace.cluster.runtime.Clock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

public final class SystemClock implements Clock {
    /** Looking it up costs more than reading it, and loading it is left until it is needed. */
    private static final class Threads {
        static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
        static final OperatingSystemMXBean PROCESS = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    }

    /** It reads files, so it too is left until it is needed. */
    private @Nullable SharedCores sharedCores;

    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }

    @Override
    public long steadyNanos() {
        return System.nanoTime();
    }

    @Override
    public long cpuMs() {
        return TimeUnit.NANOSECONDS.toMillis(Threads.PROCESS.getProcessCpuTime());
    }

    @Override
    public long optimiserCpuMs() {
        return ThreadCpu.OF_PROCESS.readOptimiserMs();
    }

    @Override
    public double sharedCoresBusy() {
        return sharedCores().busyShare();
    }

    @Override
    public double stolenShare() {
        return sharedCores().stolenShare();
    }

    private synchronized SharedCores sharedCores() {
        if (sharedCores == null) {
            sharedCores = new SharedCores(Path.of("/proc"), Runtime.getRuntime().availableProcessors());
        }
        return sharedCores;
    }

    @Override
    public long threadCpuNanos() {
        return Threads.BEAN.getCurrentThreadCpuTime();
    }

    @Override
    public long loopCpuMs() {
        return TimeUnit.NANOSECONDS.toMillis(threadCpuNanos());
    }

    @Override
    public OptionalLong backgroundCpuMs() {
        Long usedMs = ThreadCpu.OF_PROCESS.readMs().get(ThreadKind.BACKGROUND);
        return usedMs == null ? OptionalLong.empty() : OptionalLong.of(usedMs);
    }

    @Override
    public void charge(Class<?> code, Runnable work) {
        TaskCpu.OF_PROCESS.charge(code, work);
    }
}
