package dev.millrace.server.runtime;

import dev.millrace.cluster.runtime.Pauses;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Looks for {@link Pauses} while something waits off the loop. Safe from any thread. */
final class PauseWatch {
    private static final Executor NEXT_BEAT =
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);
    private static final long SHORTEST_MS = 1000;

    private final Pauses pauses = new Pauses(new SystemClock(), SHORTEST_MS);
    private volatile boolean isStopped;

    private PauseWatch() {}

    static PauseWatch start() {
        PauseWatch watch = new PauseWatch();
        watch.beat();
        return watch;
    }

    boolean hasPaused() {
        return pauses.hasAny();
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
