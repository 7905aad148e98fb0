package dev.millrace.server.runtime;

import dev.millrace.cluster.runtime.Clock;

public final class SystemClock implements Clock {
    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }

    @Override
    public long steadyNanos() {
        return System.nanoTime();
    }
}
