package dev.millrace.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import dev.millrace.cluster.runtime.Clock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

public final class SystemClock implements Clock {
    /** Looking it up costs more than reading it, and loading it is left until it is needed. */
    private static final class Threads {
        static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
        static final OperatingSystemMXBean PROCESS = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    }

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
    public long threadCpuNanos() {
        return Threads.BEAN.getCurrentThreadCpuTime();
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
