package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Loop;
import io.microraft.RaftNodeStatus;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.RaftNodeStatusAwareTask;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs the library's work on the loop, at once. Of its own background tasks only the resending of appends is kept:
 * {@link Elections} and {@link Leadership} stand in for its timeouts, and {@link RaftStorage} for its flushes.
 *
 * <p>The library logs an exception and goes on, with its state half changed. Here one stops the voter, and then the node.
 */
final class LoopExecutor implements RaftNodeExecutor {
    /** What the library's {@code run} calls inside its catch. */
    private static final MethodHandle TASK_BODY = findTaskBody();

    private interface Work {
        void run() throws Throwable;
    }

    private final Loop loop;
    private final Supplier<RaftNodeStatus> status;
    private boolean closed;

    LoopExecutor(Loop loop, Supplier<RaftNodeStatus> status) {
        this.loop = loop;
        this.status = status;
    }

    /** Runs the task on a later turn of the loop, unless the voter is closed by then. */
    void later(Runnable task) {
        loop.execute(() -> execute(task));
    }

    void after(long delayMs, Runnable task) {
        loop.schedule(delayMs, () -> execute(task));
    }

    /** For whatever the library calls inside a catch of its own. */
    void unswallowed(Runnable task) {
        runOrStop(task::run);
    }

    /** For a call of the library that catches its exceptions, and puts them in the future that it returns. */
    void stopIfFails(CompletableFuture<?> call) {
        loop.whenDone(call, (done, failure) -> {
            if (failure != null) {
                stop(failure);
            }
        });
    }

    void close() {
        closed = true;
    }

    @Override
    public void execute(Runnable task) {
        if (closed) {
            return;
        }
        if (!(task instanceof RaftNodeStatusAwareTask library)) {
            task.run();
        } else if (status.get() != RaftNodeStatus.INITIAL && !RaftNodeStatus.isTerminal(status.get())) {
            runOrStop(() -> TASK_BODY.invoke(library));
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

    private void runOrStop(Work work) {
        try {
            work.run();
        } catch (Throwable failure) {
            stop(failure);
        }
    }

    /** Thrown from here, it would meet the library's next catch. */
    private void stop(Throwable failure) {
        close();
        loop.execute(() -> {
            throw new IllegalStateException("broken invariant: Raft's work does not fail", failure);
        });
    }

    private static MethodHandle findTaskBody() {
        try {
            return MethodHandles.privateLookupIn(RaftNodeStatusAwareTask.class, MethodHandles.lookup())
                    .findVirtual(RaftNodeStatusAwareTask.class, "doRun", MethodType.methodType(void.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("MicroRaft's tasks have changed", e);
        }
    }
}
