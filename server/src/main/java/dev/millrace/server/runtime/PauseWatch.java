package dev.millrace.server.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Notices whether this process stands still while something waits. Safe from any thread. */
final class PauseWatch {
    private static final Executor NEXT_BEAT =
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long beatAtNanos = System.nanoTime();
    private boolean hasPaused;
    private volatile boolean isStopped;

    private PauseWatch() {}

    static PauseWatch start() {
        PauseWatch watch = new PauseWatch();
        watch.beat();
        return watch;
    }

    synchronized boolean hasPaused() {
        long nowNanos = System.nanoTime();
        hasPaused |= nowNanos - beatAtNanos > PAUSE_NANOS;
        beatAtNanos = nowNanos;
        return hasPaused;
    }

    boolean isStopped() {
        return isStopped;
    }

    void stop() {
        isStopped = true;
    }

    private void beat() {
        if (!isStopped && !hasPaused()) {
            NEXT_BEAT.execute(this::beat);
        }
    }
}
