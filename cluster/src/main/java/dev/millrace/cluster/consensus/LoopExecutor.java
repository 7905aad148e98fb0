package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Loop;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderBackoffResetTask;
import java.util.concurrent.TimeUnit;

/**
 * Runs the library's work on the loop, at once. Of its own background tasks only the resending of appends is kept:
 * {@link Elections} and {@link Leadership} stand in for its timeouts, and {@link RaftStorage} for its flushes.
 */
final class LoopExecutor implements RaftNodeExecutor {
    private final Loop loop;
    private boolean closed;

    LoopExecutor(Loop loop) {
        this.loop = loop;
    }

    /** Runs the task on a later turn of the loop, unless the voter is closed by then. */
    void later(Runnable task) {
        loop.execute(() -> execute(task));
    }

    void after(long delayMs, Runnable task) {
        loop.schedule(delayMs, () -> execute(task));
    }

    void close() {
        closed = true;
    }

    @Override
    public void execute(Runnable task) {
        if (!closed) {
            task.run();
        }
    }

    /** The library submits only flushes. */
    @Override
    public void submit(Runnable task) {}

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (task instanceof LeaderBackoffResetTask) {
            after(unit.toMillis(delay) / PatientClock.LIBRARY_SPEEDUP, task);
        }
    }
}
