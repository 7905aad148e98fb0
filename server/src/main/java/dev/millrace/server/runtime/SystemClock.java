package dev.millrace.server.runtime;

import dev.millrace.cluster.runtime.Clock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

public final class SystemClock implements Clock {
    /** Looking it up costs more than reading it, and loading it is left until it is needed. */
    private static final class Threads {
        static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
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
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toMillis();
    }

    @Override
    public long threadCpuNanos() {
        return Threads.BEAN.getCurrentThreadCpuTime();
    }

    @Override
    public void charge(Class<?> code, Runnable work) {
        TaskCpu.OF_PROCESS.charge(code, work);
    }
}
